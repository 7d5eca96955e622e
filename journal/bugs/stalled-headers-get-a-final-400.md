# A request that stalled inside its headers got a final 400

Found by a black-box test by a model that had not written the code.

## How it showed

A good repeat of a `PUT` stopped in the middle of a header. It got 400, and its transfer was then paid.

## Cause

net/http takes the half line before a timeout for a bad header, and answers by itself.

## Fix

The outbox closes such a connection with no answer, so the caller repeats it.

## Test

`TestHeadersThatStallGetNoFinalAnswer`.

## Cost

None.
