# A test's validator found its reserved port in use

**Found** by one run of CI in five, in `TestATrimmedRangeIsRefusedAndABackupStillHasIt`.

**Cause.** A reservation keeps out outgoing connections and other reservations, but not a server that names the port, since the test's own validator must be able to. So the taker named a port that it had not reserved. Of all the callers of `internal/lab/ports`, only `weir restore --drill` does that: it picked three ports from the reservations' range, let them go as it exited, and `weir serve` listened on them later. Any test that ran meanwhile could reserve one, and whichever server started second failed.

That run kept no record of who held the port, so this is the cause by elimination, and was not seen in the act.

**Fix.** A drill takes its ports from 10400 to 10999, where no reservation is picked (`ports.FindRow`). The range first began at 10100, where a test of the manual names 27 ports. That clash was found by reading, and was never seen.

**Test.** `TestPortsFoundForLaterAreNoneThatASetMayPick`.

**The same mistake elsewhere, found by reading.** A restore or a recovery asks at the old members' addresses, and refuses if any validator answers. `TestForcedRecoveryAtNewAddresses` let its old ports go first, and now keeps them. The tests of old samples reserved the sample's port only after their own validator had picked its ports, and gave another test just a minute to let it go. They now reserve it first, and wait for as long as another test may run.
