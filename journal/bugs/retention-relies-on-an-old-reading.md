# Retention relied on an old reading of the archive

Found on release 0.6.0 by a model that had not written the code.

## How it showed

A quiet log's file held 300 objects of the archive, and the bucket gave five a second. The bucket lost the first just after it had been read again. Retention trimmed the file 63 s later, and record 1 was gone for good.

## Cause

Retention trimmed only whole files, and a reading counted for ten seconds from its last move. [`weir trim` already went in steps](long-trim-relies-on-an-old-reading.md), and retention did not.

## Fix

Retention now trims to the last batch that the reading has passed, inside a file too. Each step so follows its round of at most 64 objects. The file itself is deleted once the trim has passed all of it. The search for a batch's end is `logstore.BatchEnd`, which `weir trim` and the wait for a backup now share.

Dating a reading by its start was weighed. A file that takes over ten seconds to read could then never be trimmed.

## What is left

A bucket can always lose an object just after its trim, so the ten seconds narrow that risk and do not end it. While the leader cannot read its own log at that position, it trims only whole files, as before.

## Cost

One more trim, and so one more checkpoint on each validator, for each round of a reading that takes several.

## Test

`TestRetentionTrimsInsideAFileAsTheArchiveIsRead`.
