# An absent newcomer counts as a failed voter in a log that 0.3.0 restored

**Found by:** A black-box test by a model that had not written the code. It is open.

**How it showed:** With a fourth validator listed and absent, two of three voters refused every write with `catching_up`.

**Cause:** Such a log does not mark who was a member at the restore. So [an absent validator counts](restored-cluster-acks-on-a-minority.md) unless the last 256 commands show that it was added later.

**Why it stays:** Not counting it brings back writes that are acknowledged on two of five, which is worse. We tried no other fix.

**Test:** `absent-newcomer-stops-a-restored-log`, which is expected to fail.
