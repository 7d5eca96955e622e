# A trim during an outbox's start made a snapshot pay twice

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** An outbox with `--ordered=false` went back to a snapshot in which one transfer was unsent and had been overtaken. Its original had since paid that one. The log trimmed both between two questions of the start, and the outbox paid it again.

**Cause:** [The lookups that follow a search](start-searches-past-each-record.md) took `too_old` for "not in the log", since the search had been through the trimmed part. That part had grown meanwhile.

**Fix:** `too_old` counts so only if its horizon lies within what was searched. Otherwise the check fails, and begins again. The outbox's other lookups already treat `too_old` as a doubt. In the finder's script the log now takes the transfer once.

**Test:** `TestATrimBetweenASearchAndItsLookupsHidesNoPayment` failed without it.

**Cost:** Such a start asks again.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` starts outboxes on old copies amid trims, restores and other writers, and fails if any transfer is in the log twice.
