# Under a slow clock a prune forgot recent references

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** With the outbox's clock 30 minutes behind, a prune of what was over 10 minutes old took 20 references that were seconds old. All were paid again.

**Cause:** Pruning went by the outbox's dates, which were corrected only if they were over an hour behind.

**Fix:** When a payload expires, its row keeps the log's date of the mark that expired it, and a prune spares the row until that date is before its time too. That alone did not mend the first case, where the validators' clocks had just jumped and the records had no date. So a commit with no such date also stays if the prune's time is over a minute ahead of the outbox's clock. A smaller error can still prune early what the log has not dated: cancelled references, undated records, and payloads that an earlier release expired.

**Test:** `TestAClockThatIsALittleSlowPrunesNothingEarly` and `TestASlowClockPrunesNoUndatedCommitByATimeThatItHasNotReached` failed without it.

**Cost:** A reference may stay until a later prune, if it committed after the given time or within a 32nd of `--keep` before it. The date takes the place of the payload's position, which earlier releases do not read in such a row.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. So an early prune pays nothing twice. `TestATransferUnderAWrongClockIsExpiredInItsTurn` prunes after a wrong clock, and puts every reference again.
