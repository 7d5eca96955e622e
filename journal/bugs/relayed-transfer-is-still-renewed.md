# A relayed transfer could still be renewed

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A proxy hid a resend whose first copy had committed, and the log was trimmed while the outbox was suspended. The transfer was paid again under a new ID: after a `DELETE` of a later one, just after another renewal, and as the resend after a restore.

**Cause:** [The earlier fix](relayed-transfer-is-renewed-and-doubled.md) doubted a relayed row only if another writer's ID hid it. A trimmed ID of the folder's own hid it too, the leave to renew outlasted the search that gave it, and an undone row did not note a relayed refusal.

**Fix:** A relayed failure now counts as an unknown outcome, and the row's state for it is gone. Only the log clears such an entry. The client notes a position that the log had reached before the entry first left, and `too_old` names the last position at which it can have committed. If that is no later, it has not committed, whatever a proxy has done. To have a recent position, a gateway whose answers may be relayed asks for the log's end before it sends, at most once a second.

**Test:** `TestRelayedTransfersGetNoNewIDsUnderATrimmedIDOfTheirOwn` failed without it. `TestOnlyTheLogsEndClearsAnEntryThatWasRelayed` has each case of the rule, and `TestWhatWasTooOldBeforeItLeftGetsANewIDBehindASilentProxy` shows that a backlog still drains.

**Cost:** Every answer to a batch has the header `Weir-From`. An outbox and `weir write` make one lookup before their first write, and behind a silent proxy one after each idle second. There, a transfer that was refused before its ID grew too old ends `too_old`. gRPC has no such header, so its clients must connect to the validators, as the manual says.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. `TestWhatMayHaveCommittedLongAgoIsNeitherSentAgainNorFailed` demands that a `too_old` transfer is not sent again, and `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` hides commits behind refusals in logs that forget IDs.
