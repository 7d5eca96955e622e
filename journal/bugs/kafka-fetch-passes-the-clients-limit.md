# A fetch was answered with more than its `fetch.max.bytes`

Found by a black-box test by a model that had not written the code.

## How it showed

kcat, with `receive.message.max.bytes` 512 above that limit, refused each answer and never got its backlog.

## Cause

A whole piece was added before the total was compared with the limit, and an answer read ahead went by the previous request.

## Fix

Each record is taken only if the whole response stays within the limit, or it is the first. An answer that was prepared for a higher limit is read again.

## Test

`TestAnAnswerKeepsWithinTheClientsLimitUnlessItHasOneRecord`.

## What else was weighed or tried

Nothing else.

## Cost

The records of a piece that do not fit are scanned twice.
