# A lookup of an ID from before the archive's start never got an answer

It was found by a black-box test by a model that had not written the code.

## How it showed

The archive held the IDs of earlier records in six objects, and the bucket took 0.7 s for each request. Every repeat of a lookup got `over_capacity`.

## Cause

[A repeated search went on where it was](lookup-in-the-archive-never-ends.md) only among the records. It fetched the objects of IDs from the first each time, within the request's three seconds.

## Fix

The search keeps its place among those objects too. They come through the cache, so a download outlasts the request that began it.

## Test

`TestARepeatedSearchGetsThroughTheIDsBeforeTheFirstRecord`, which failed before the fix, and the script.

## Cost

Objects of IDs take turns with those of records in the cache, whose size is unchanged.
