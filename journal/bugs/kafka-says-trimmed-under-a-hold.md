# A paused Kafka member was told of a trim that its consumer had allowed

Found by a black-box test by a model that had not written the code.

## How it showed

The member with a quiet partition was paused across a trim, under `--hold-retention`. It woke to `TOPIC_AUTHORIZATION_FAILED`, though it had missed nothing.

## Cause

The coordinator had moved the quiet shard's cursor, which let the trim pass the connection's reader. Only a new reader looked at how far the group had passed.

## Fix

A reader that meets a trim first moves over what a group knows to be quiet, by the function that a new one uses.

## Test

`TestAPausedReaderPassesWhatItsGroupKnowsToBeQuiet`.

## Cost

A read that meets a trim takes one more barrier.
