# A backup could not mend the file that spans the log's start

It was found by a black-box test by a model that had not written the code.

## How it showed

One wrong bit in a record that the cluster still held ended a backup, because its file began before the trim point.

## Cause

A file was replaced only if the log held all of its entries.

## Fix

The file's own entries before the log's start are kept if, with the log's, they give the hash in its name. Unencrypted archives do the same.

## Test

`TestAnObjectIsMendedIfOnlyItsUntrimmedPartIsDamaged`, which failed before the fix.

## What was tried

The entries' checksums alone would let anybody who can write to a bucket have forged entries signed.

The first fix listed the kept entries as if they began the log, which spoiled the manifest for any later file. `TestNoFaultAtAnyRequestLosesARecord` found that. A mend now checks that all its parts join.

## Cost

None.
