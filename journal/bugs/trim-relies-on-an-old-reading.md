# A trim relied on an old reading of the archive

It was found by a black-box test by a model that had not written the code.

## How it showed

A consumer's hold rejected a trim, and the bucket then lost an object. The same trim passed 13 s later, and 100 records were gone for good.

## Cause

The first trim had the archive read again, and that position stayed in the state for ever. A trim that timed out, or a retention that was lifted, could leave one too.

## Fix

Each validator notes when it last saw that position move. It sends no trim that relies on it ten seconds later, or after a restart or an election. The uploader then sets it back to the trim point. A request for a reading lapses in ten seconds too, and a trim that a consumer holds makes none.

## Test

`TestATrimThatIsRepeatedLaterReadsTheArchiveAnew`, which fails if readings never expire.

## What was tried

A limit on the age of each object's reading was weighed. A large trim, or any on a slow link, would then never have passed. So the first objects of a large trim are as old as its whole reading.

## Cost

A large `weir trim` that times out must be repeated at once, or its reading starts over.
