# A PUT or a DELETE got 404 just after a restore

Found by a model that had not written the code, in repeats of `test/outbox`.

## How it showed

`TestAnObedientCallerPaysEachSaleOnce` failed once, when an outbox answered a `PUT` with 404 `not_found`. Only a `GET` has that answer in the outbox's description. A caller that repeats only after a 5xx would have stopped with its sale in doubt.

## Cause

An outbox sends a void for a transfer that is too old. If another outbox's payment beats the void, it looks that payment up once more, to compare the payloads. A restore undid the payment between those steps, and the lookup's `not_found` became the answer.

That is the one path by which the code could give it, and a simulation of that order gave the same words. The failed run kept no record of its lookups. Our first guess was that the void itself had been undone, but a void that wins needs no lookup.

A `DELETE` that waits had the same fault. Its void loses, its row goes, and it then asks the log.

## Fix

Both now answer 503 `unconfirmed`, so the caller repeats the request. The other choice was to send the void again within the request, but after a restore that must wait for its turn, which is longer than a request lasts.

We read the other callers of `askLog`. They already turn `not_found` into an answer of their own, or serve a `GET`.

## Test

`TestAPutWhosePaymentIsUndoneAsItIsLookedUpIsToBeRepeated` and `TestADeleteWhoseWinnerIsUndoneAsItIsLookedUpIsToBeRepeated` fail every time without the fix. The test that showed it is unchanged.

## Cost

None.
