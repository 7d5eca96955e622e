# Slow Kafka clients kept all of Kafka's memory

Found by a black-box test by a model that had not written the code.

## How it showed

Beside sixty slow kcats, each validator held 127 MiB, and closed the connections of a group of 256 partitions.

## Cause

An answer that was read ahead stayed until the next request, or for three minutes.

## Fix

It is dropped after a second, and none is prepared while a quarter of the buffered bytes are in use.

## Test

`TestAClientThatStopsFetchingHoldsNoMemory`.

## What else was weighed or tried

Nothing else.

## Cost

A slow client's records can be read twice at the validator.
