# A restart just after a trim looked like a lost file

**Found** by the simulation, in seed 8001596 at e226925.

**How it showed.** A leader trimmed its log ahead of a follower, and restarted 0.2 s later. Just after its next election it refused a read with `repairing`, and said that it had lost its oldest records. It had lost none.

**Cause.** A replay of the seed showed files being deleted through entry 211, while the checkpoint held a trim through 203. After the restart the log began past every trim that the validator knew of, and a voter held earlier records. That is the sign of [a lost file](lost-oldest-file-becomes-a-trim.md).

**Fix.** A file is deleted only once the validator's checkpoint holds a trim that reaches past it (`upkeep/inspect.go`).

**The exception.** A disk that is short of space may have no room for the trim's entry, so it still acts on a peer's word. So does a validator that drops its log for the leader's. If it then restarts where no peer knows of that trim, it cannot tell a trim from a loss, and refuses reads of those records until it hears. The refusal and the status now say only what it knows: that it lacks records which no known trim has reached. A black-box test by a model that had not written the fix showed that in 3 runs of 8, and `full-disk-doubts-a-trim` keeps it as an open bug. To end it, the peer's word would have to be stored on a disk that takes no more of the log, in a new kind of file. That was not built.

**Cost.** Trimmed files stay until the next checkpoint, which a trim starts at once.

**Test.** `TestARestartJustAfterATrimIsNoLossOfTheOldestFile` fails without the fix, with the seed's own complaint. The seed plays another story on later code.
