# A search of the archive held a Kafka client's live partitions

Found by a black-box test by a model that had not written the code.

## How it showed

With downloads of 1.5 s, new records waited 13 s, as long as the search for 29 quiet partitions lasted.

## Cause

A fetch always read the partition that was furthest behind, until its time was up.

## Fix

Partitions in the log are read first, with up to half of the answer.

## Test

`TestASearchOfTheArchiveHoldsNoLivePartition`.

## What else was weighed or tried

Nothing else.

## Cost

A live record can still wait for two downloads, since a connection's requests are answered in turn. The script saw 3.0 s.
