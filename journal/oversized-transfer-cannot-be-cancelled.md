# A transfer that is too large for a proxy cannot be cancelled (open)

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A proxy answered 413 to one transfer, which held up an ordered outbox. `DELETE` answered `already_sent`.

**Cause:** A proxy's word does not prove that no validator has seen a request, so the transfer is in doubt. The outbox also never heard if another payload had taken its ID, since only a validator says so.

**Fix:** This is mended only in part. The outbox now looks that transfer up before each try, so writing a void payload under its ID cancels it and frees the rest. `problems` says so, and names the ID. `DELETE` still refuses.

**Also considered:** Believing a 413 after a lookup would trade this stall for a wrong `cancelled`, behind a proxy that has forwarded the request. Sending a harmless request of the same size first would keep the transfer unsent, and is sound. It needs a new call in the client and doubles the upload of each largest payload, and we have not built it.

**Test:** `TestAnotherPayloadUnderItsIDCancelsATransferThatIsTooLargeForAProxy` failed without it.

**Cost:** One lookup for each try of such a transfer.

With `--ordered=false` later transfers pass it. Since it is in doubt, it then ends `too_old` if the log forgets one of those before the limit is raised. That is known from the code.
