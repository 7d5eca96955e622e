# A lookup of a forgotten ID never got an answer from the archive

It was found by a black-box test by a model that had not written the code.

## How it showed

The ID's time matched eight objects, each of which took 2 s. Every repeat got `over_capacity`.

## Cause

A repeat relied on the earlier objects being in memory, and [the smaller cache](archive-readers-take-twice-their-memory.md) held fewer than eight.

## Fix

A search that is cut short leaves its position, and a repeat at that validator goes on from there. Up to 1,024 are kept.

## Test

`TestARepeatedSearchNeedsNoEarlierObjectAgain`, which failed before the fix, and the script.

## Cost

None.
