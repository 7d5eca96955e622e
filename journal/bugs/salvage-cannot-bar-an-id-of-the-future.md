# A salvage cannot bar a lost ID that is dated far ahead

It is what remains of [a bug](salvage-pays-a-fast-clocks-write-twice.md) that was found by a black-box test by a model that had not written the code.

## How it shows

A UUIDv7 that is dated a day ahead commits and is trimmed, and the backup loses its only copy of that ID. The salvage refuses to go on without `--accept-doubles`. With it, a retry commits again.

## Cause

All that is left of the ID is its time, in the manifest's summary, which names no gateway. A limit bars every lower ID too, so none reaches over ten minutes past the salvage.

## What was tried

We took that cap off the limits. The retry then got `too_old`, and so did the very next new write, which had a true date. Every gateway would be stopped until the lost ID's date, with final answers. That is worse than a double payment which the operator was warned of, so it was undone.

## What was only weighed

- **Barring just the times in the summary** needs a new kind of entry in tombstones. A summary has eight intervals for each object, so it is narrow only for a few stray IDs. For a clock that was fast for an hour, it would stop every gateway for an hour when that date comes.
- **A second copy of the IDs** exists already, from when the validators delete the trimmed files until `--prune`. Making it sooner would pass this script, but a pruned backup that loses an object of IDs is in the same state.

Once every copy of an ID is gone and its date has come, its retry looks like a new write of that date. So any rule must either take both or refuse both.

## Fix

The salvage [bars just the times in the summaries](../the-horizon-guesses-nothing.md#ids-of-the-future), and keeps them in the replicated state.

## Test

`TestASalvageBarsTheLostIDsOfAFastClock`, `TestAnIDOfALostTimeIsTooOldAndRaisesNoLimit` and the script.
