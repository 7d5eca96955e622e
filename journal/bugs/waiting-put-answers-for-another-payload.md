# A waiting `PUT` answered 200 for a payload that was never paid

Models that had not written the code found two ways to this, on release 0.6.0.

## How it showed

A name was paid with one payload, and a caller put another under it at a second outbox, and waited. If a prune with `lost=true` ran meanwhile, the first of 300 tries got 200. Just after a restore, two callers who put different payloads under one old name at the same moment were both accepted, and both got 200 when another outbox paid one of them.

## Cause

A `PUT` compared its payload once, and then waited on the name alone. Whatever row or record stood under that name at the end was its answer. `turnDown` likewise returned any row that had appeared while the log was asked.

## Fix

`Outbox.Await` takes the item, and compares its digest with the row at every look. `turnDown` uses the same comparison. If the row is gone or is another's, the answer is 503 `unconfirmed`, and the caller's repeat gets the true one.

| Option | Verdict |
| --- | --- |
| Repeat the put after the wait, as a `POST` does | It holds each payload, of up to 1 MiB, for as long as a minute. In an outage those would use up the outbox's buffers. |
| Spare rows from a prune while somebody waits | A prune can still come between the put and the wait, and a restore also removes such a row. |
| **Compare the digest** | Chosen. |

Our first version checked the name only once. A caller who waited across the declaration of a spelling then got 202 in place of its refusal, which `test/known/fixed/spelling-lasts-through-an-upgrade-and-a-restore.py` caught.

## Where else we looked

A `POST` repeats its puts, and was right. `DELETE` and `GET` give no payload. `Outbox.Wait` speaks of a name alone, so `examples/instant` now calls `Await`. Go's `Write` had [the same mistake](reused-go-entry-reads-committed-unsent.md).

## Test

`TestAwaitAnswersOnlyForTheCallersPayload` and `TestOfTwoPayloadsThatAreTurnedDownTogetherOnlyOneIsAccepted` both failed without it. On real processes the prune's race no longer showed in 300 tries. The script of the second way did not reach its race on this code, before the fix, so only the unit test shows that one.

## Cost

A `PUT` that waits hashes its payload a second time. One whose row is pruned during its wait gets a 503 before its answer.
