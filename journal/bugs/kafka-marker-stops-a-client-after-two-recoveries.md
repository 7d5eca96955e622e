# A marker stopped a Kafka client after two recoveries that lost nothing

Found by a black-box test by a model that had not written the code.

## How it showed

After two restores with no write between, a client that had every record got `TOPIC_AUTHORIZATION_FAILED`.

## Cause

A marker had moved it to the first offset of the first new epoch. The second epoch took that position, and the offset was then unknown.

## Fix

Any listed epoch's first offset holds while all the records before it are kept.

## Test

`TestAnEpochsFirstOffsetHoldsWhileAllBeforeItIsKept`.

## What else was weighed or tried

Nothing else.

## Cost

None.
