# An ordered request was answered committed, refused, refused, committed

Found by a black-box test by a model that had not written the code.

## How it showed

A large ordered request was sent twice, 100 ms apart, at a small bound. The results of the first copy were no prefix, though the log was in order.

## Cause

The request was three chains. The second was refused, and the other copy then committed those writes, which let the third through. The ingress hid only later duplicates.

## Fix

A write that commits after a failure in its own request is answered `unknown`. Its retry gets the position.

## Test

`TestOrderedResultsThatSayCommittedAreAPrefix`, which failed without the fix.

## What else was weighed

Calling it refused would be false. Refusing the third chain at the leader would cover only this way for the second to fail.

## Cost

One more retry in that case.
