# A snapshot cancelled a paid transfer in an outage

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** An outbox's disk went back to a snapshot, and it started while the cluster was down. `DELETE` called a transfer `cancelled` that the original had committed.

**Cause:** The snapshot's row said that the transfer had never left, and nothing on a disk tells a snapshot from a restart.

**Fix:** Until the log has checked the folder, a `DELETE` of a transfer from before the start only *withdraws* it. That is stored, the transfer is not sent, and the answer is 503 `unconfirmed`. After the check the sender cancels it, or sends it on if the original may have.

**Also considered:** A plain 503 would have been simpler, but the sender would then have paid the transfer before the merchant's next try.

**Test:** `TestAStartInAnOutageHoldsACancellationUntilTheLogHasAnswered` failed without it.

**Cost:** After a healthy restart in an outage, such a cancellation is confirmed only when the outage ends. A row has one more bit, and release 0.3.0 would send a withdrawn transfer.

**Why the answer cannot be 200:** The promise to cancel what was never sent cannot be kept at once after a start in an outage. A folder that has just been stopped, and a snapshot of it whose original went on to pay the transfer, hold the same bytes. Only the log tells them apart, and one validator with no leader may lack the record. The transfer is still cancelled in the end, with no further call, and is never sent meanwhile.

## Its test today

Only a void in the log now cancels a transfer. That has ended the bug. `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` cancels at old copies during outages, and demands a void in the log for each `cancelled`.
