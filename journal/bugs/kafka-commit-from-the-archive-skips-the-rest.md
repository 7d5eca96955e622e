# A new Kafka group's first commit skipped the rest of the archive

Found by a black-box test by a model that had not written the code.

## How it showed

A client that assigns its own partitions read positions 1 to 10 from the archive, and committed. Its next run began at 51, with no error.

## Cause

The client was started at the archive's first record, but its first commit made the consumer at the trim point. The commit was then refused as going back behind a trim, which clients only log.

## Fix

OffsetFetch gives a new group the real offset at which its consumer would start, by the function that makes it. From level 5 the consumer starts at the oldest record that is kept, and a commit may go back as far as that.

## Test

`TestAGroupKeepsItsPlaceInTheArchive`.

## Cost

A new group that subscribes now reads the archive too, where it began at the trim point.
