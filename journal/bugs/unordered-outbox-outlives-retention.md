# An unordered outbox stranded the transfers that others had overtaken

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** An outbox with `--ordered=false` was killed while a validator hung, and stayed down for longer than the retention. Some hundreds of 3,000 transfers ended `too_old`, and were not in the log.

**Cause:** See [in-flight-becomes-too-old](in-flight-becomes-too-old.md). Making order the default had left the other way of sending in place.

**Fix:** That way is gone. Every outbox sends ordered requests, and `--ordered=false` only lets later transfers pass one that is too large for a proxy.

**Also considered:** A mark in the ID could have had validators keep it for ever, at 27 bytes a transfer, but would not have helped a backlog that has its IDs already. A gateway's oldest unsettled ID in the replicated state would have needed a new level.

**Test:** `TestNoTransferIsOvertaken` failed in its unordered form without it.

**Cost:** An unordered outbox now waits for an answer after every 4,096 transfers, is held up by one whose lookup is busy, and renews old IDs one at a time.
