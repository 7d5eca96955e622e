# An upgraded outbox blamed a restore that never happened

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** An outbox of 0.3.0 was stopped while it drained, and this release started on its folder. For seven days `problems` then said that a restore had put transfers out of order.

**Cause:** 0.3.0 sent unordered by default. The order was checked for every duplicate, whether or not there had been a restore.

**Fix:** It is checked only within the stretch that the latest restore may have undone.

**Test:** `TestWithNoRestoreNoDisorderIsReported` failed without it.

**Cost:** If 0.3.0 has followed a salvage and is upgraded before it has sent all again, the disorder goes unnamed.

## Why it needs no test

Since 0.5.0 an outbox reports no disorder at all, so it cannot report a false one. That has [its own cost](trim-hides-a-salvages-disorder.md).
