# A restart just after a trim looked like a lost file

**Found** by the simulation, in seed 8001596 at e226925. It is open.

**How it shows.** A leader trimmed its log ahead of a follower, and restarted 0.2 s later. Just after its next election it refused a read with `repairing`, and said that it had lost its oldest records. It had lost none.

**Likely cause.** This is from the run's story and the code, and was not confirmed. The validator had yet to apply that trim again, so its log started past the newest trim that it knew of, and before that a voter held records. That is the sign of [a lost file](lost-oldest-file-becomes-a-trim.md). It would give up its vote only for a leader that knows of every trim, so the harm should end at the refusal. No fix was tried.
