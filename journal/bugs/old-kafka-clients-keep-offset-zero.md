# An old Kafka client kept offset 0, and skipped a trim

Found by a black-box test by a model that had not written the code.

## How it showed

kafka-python 2.0 read an empty partition from its beginning, and stored its position. Started there after a trim, it went on at 21 with no error.

## Cause

The earliest offset was 0, which always means the oldest record. Clients with a version of Fetch below 11 get no marker that would move them off it.

## Fix

A client whose name begins with `kafka-python`, as it does by default, is given the oldest record's true offset.

Other clients needed [a later fix](unrecognized-old-kafka-clients-keep-offset-zero.md).

## Test

The script of this name.

## What else was weighed or tried

kafka-go would move a stored offset up to a true start, and skip in silence, so not every old client can have it. A stored 0 and a deliberate 0 make the same fetch, so that cannot be refused either.

## Cost

kafka-python gets an error if it reconnects after a trim has passed its start, even if its partition had no record there.
