# One large transfer stopped an outbox on a thin line

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** On a line of 128 kbit/s, a transfer of 256 KiB and 100 small ones behind it never committed.

**Cause:** The upload needs 23 s, and each attempt was cut off after the client's timeout of 10 s.

**Fix:** Once a lone large write has used up the timeout, the Go client gives such writes the time that they need at 96 kbit/s, for the next minute. Giving that time from the first attempt would have slowed every failover of a large write. On a line that is thinner still, the validator's own limit of 30 s on a body ends the request, and the manual now names that rate.

**Test:** `TestAWriteThatOutlastsTheTimeoutOnAThinLineGetsMoreTime` failed without it.

**Cost:** A large write that meets a second hung validator within a minute waits up to 29 s longer there.
