# A restart just after a trim looked like a lost file

**Found** by the simulation, in seed 8001596 at e226925.

**How it showed.** A leader trimmed its log ahead of a follower, and restarted 0.2 s later. Just after its next election it refused a read with `repairing`, and said that it had lost its oldest records. It had lost none.

**Cause.** A replay of the seed showed files being deleted through entry 211, while the checkpoint held a trim through 203. After the restart the log began past every trim that the validator knew of, and a voter held earlier records. That is the sign of [a lost file](lost-oldest-file-becomes-a-trim.md).

**Fix.** A file is deleted only once the validator's checkpoint holds a trim that reaches past it (`upkeep/inspect.go`).

**The exception.** A disk that is short of space may have no room for the trim's entry, so it still acts on a peer's word, and [keeps a note of that](full-disk-doubts-a-trim.md).

**Cost.** Trimmed files stay until the next checkpoint, which a trim starts at once.

**Test.** `TestARestartJustAfterATrimIsNoLossOfTheOldestFile` fails without the fix, with the seed's own complaint. The seed plays another story on later code.
