# A vouch gave up writes that the archive held

It was found by a black-box test by a model that had not written the code.

## How it showed

One voter was lost, and another booted on a snapshot. `weir vouch` succeeded, and the log lost five archived records.

## Cause

Only an ordinary unanimous election read the archive.

## Fix

A vouch reads the newest manifest first, and is refused if that ends beyond every voter in reach, unless it has `--drop-archived`. So is a forced recovery. It says so if the archive cannot be read, and prints the position that it keeps. If the archive is in a later epoch, the last manifest of the voters' own epoch counts. So does that of an epoch which a forgotten vouch began, known by its leap in terms.

## Test

`TestAVouchGivesUpNothingThatTheArchiveHolds`, `TestAnArchiveShowsAVouchThatEveryFolderHasForgotten` and `test/known/fixed/vouch-ignores-an-archive-that-holds-more.py`.

## Cost

A vouch waits up to ten seconds for an archive that does not answer.
