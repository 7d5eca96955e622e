# On slow disks, one writer's zeros left most writes unknown

**Found** by a black-box test by a model that had not written the code.

**How it showed.** With syncs of 2 s, and one writer whose records held 1,100 zeros, most other writes were answered `unknown`.

**Cause.** An append with a sector of zeros was proved by a second sync, so that its zeros could not pass for a tear. Two pairs of syncs outlast a write's 5 s.

**Fix.** The append's [preface](zero-at-a-sectors-end-hides-a-bad-byte.md) names such sectors, and the second sync is gone.

**A related lead.** That proof renames a file, which can fail on a full disk that copies on write. Only a sole voter still needs it. It then takes space from the reserve, and otherwise holds its answers until there is room. `TestASoleVoterWaitsForRoomToProveASync` shows that, and needed no fix.

**Test.** `TestAnEntryOfZerosTakesOneSync` fails with the second sync. The first script passes.
