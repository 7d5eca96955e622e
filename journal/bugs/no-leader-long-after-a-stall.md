# A healthy majority had no leader long after a stall

**Found** by the project's fault tests, and shown by a black-box test by a model that had not written the code.

**How it showed.** Two of three disks took 6 s to sync while a term began. They recovered, and nothing committed for 8 to 25 s more.

**Cause.** A new term gives its election three of the majority's syncs, and a granted pre-vote two. That wait was fixed when it began, at up to 22 s.

**Fix.** The wait shrinks as the disks' delay falls (`shortenSyncWait` in `consensus/election.go`). It never grows, so steadily slow disks wait as before.

**Cost.** None was seen.

**Test.** `TestAnElectionsWaitEndsWithTheStallThatItAllowedFor`, in the simulation, took 10.5 s without the fix. In the first script, the three waits went from 8, 9 and 9 s to none.
