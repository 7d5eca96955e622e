# A validator answered `refused` for a write that was pending in its own log

Found by a black-box test by a model that had not written the code.

## How it showed

curl sent a write again by itself after its connection broke. It showed only the second answer, `refused` with `no_leader`, and the write then committed.

## Cause

A validator refused a write without a look at what it had accepted before.

## Fix

The ingress keeps a digest of each write that it has accepted, for as long as the write is in flight or in doubt, and for a second or two after it commits (`ingress/attempts.go`). A refusal of the same bytes becomes `unknown`, with the same hint and pace. That holds for a lack of capacity, share or room too, and for the leader's refusals. `wrong_epoch` and `upgrade_needed` stay, since a gateway must act on them.

The digest covers the gateway, the ID, the payload and the signature, and is made once the signature has been checked. So a forgery matches nothing, and a refusal still costs no check.

## What failed

A first fix went by the ID alone. In seed 71 of `TestSeeds` a forgery got `unknown` too, which told a stranger of a gateway's write.

## What it cannot cover

A hidden resend that reaches another validator, or one that has restarted, looks like any first attempt. So does one that a port turns away before it is read. The manual still warns of such libraries.

## Test

`TestARepeatOfAWriteInDoubtIsNotCalledRefused`, which failed without it, its neighbours in `ingress/attempts_test.go`, and `test/known/fixed/curl-is-refused-for-a-write-in-the-validators-log.py`.

## Cost

A hash and a map entry for each accepted write, and two looks at a map for each refusal. In a profile of `loop-limit` on a crowded host, the maps took 8% of the validators' CPU, nearly all in cache misses under the ingress's lock. The maps hold about 130,000 writes at most, beside the backlog. A gateway's own quick retry can now get `unknown` where it got a refusal.
