# A search of the archive held a Kafka client's live partitions

Found by a black-box test by a model that had not written the code.

## How it showed

With downloads of 1.5 s, new records waited 13 s, as long as the search for 29 quiet partitions lasted.

## Cause

A fetch always read the partition that was furthest behind, until its time was up.

## Fix

Partitions in the log are read first, with up to half of the answer. They are read again after the archive, so that a record which commits during a download is in that answer.

## Test

`TestASearchOfTheArchiveHoldsNoLivePartition` and `TestARecordThatCommitsDuringADownloadIsInThatAnswer`.

## What else was weighed or tried

Without the second read, a record waited for two downloads, and the script saw 3.0 to 4.5 s.

## Cost

A live record can still wait for one object, and for its list or for room in the cache, since a connection's requests are answered in turn. Twelve runs of the script saw 1.5 to 3.0 s.
