# Kafka partitions stayed with a validator that could not read the bucket

Found by a black-box test by a model that had not written the code.

## How it showed

The store refused one follower. A kcat group got 40 of 60 records, and no error.

## Cause

The client was sent for new metadata, which named the same validator again.

## Fix

A validator that turns a read away with `repairing` or `over_capacity` says so in its pulses for 15 s. Meanwhile it leads no partition, unless every broker is in that state.

## Test

`TestAValidatorWhoseReadFailsLeadsNoPartition`.

## What else was weighed or tried

Fetching through a peer would need a new path between validators, and was not built.

## Cost

The others carry its partitions, and may download the same objects. While the fault lasts, a client can meet one failed fetch at each refresh of its metadata.
