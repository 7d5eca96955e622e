# An outage left undated records, which failed every read by time

Found by a model that used the product and had not written the code.

## How it showed

Both followers were killed, and a write reached the leader 0.2 s later. It committed with no time once a follower was back, though all clocks were right. Every read by time then failed, even of a range months earlier.

## Cause

The leader had no majority of clocks in reach, and took that for clocks that disagree. A read counted an undated record in every range.

## Fix

While too few clocks are in reach, the last agreed time goes on by the monotonic clock, as long as those in reach stay near it.

An undated batch repeats the last date, and the next dated batch bounds it from above. It now counts only in ranges that meet that interval, or in all if the dates went back across it. An index's summary holds no such bounds, so a block or an object that mixes both kinds is read. No format changed.

## What else was weighed

- Proposing nothing while a majority's pulses are missing would also do, but would make commits depend on pulses.
- A third cover in each summary would bound trimmed records too. It changes checkpoints and manifests, and does nothing for those that are stored. Trimmed ones are bounded by the first time that is kept.
- A leader that starts an hour after the last record, [on a machine that has just booted](../checks-of-0.7.0-horizon.md#dates-after-a-lull), still dates nothing for a minute, as [wrong clocks at boot](../wrong-dates.md) look the same. Those records now fail only ranges that meet the outage.

This partly replaces [the rule that neighbours are a guess](../filters-are-plain-tests.md#undated-records). If the neighbours' times are wrong, the record is counted where they are found.

## Test

`TestAnOutageLeavesNoRecordUndated`, `TestARangeEqualsAFullReadOfAllHistoryOrReportsATrim` and `TestAnUndatedRecordCountsOnlyInRangesThatItMayBelongTo`.
