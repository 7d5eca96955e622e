# A Kafka commit of the earliest offset was confirmed and dropped

Found by a black-box test by a model that had not written the code. 0.5.0 has it too.

## How it showed

A kafkajs member sought offset -2, to read its partition again. It got no error, and no record came again.

## Cause

kafkajs seeks by a commit, and then asks for its group's offset. A commit of any negative offset moved nothing.

## Fix

A commit of -2 goes back to the oldest record, as one of 0 does.

## Test

`TestACommitOfOffsetZeroGoesBackToTheOldestRecordAndNeverForward`, and the script of this name.

## What else was weighed or tried

A commit of -1 still moves nothing. It is both kafkajs's word for the end and the protocol's for no offset, so a move to the end could skip records unasked, and a refusal would fail the other partitions' offsets too.

## Cost

None.
