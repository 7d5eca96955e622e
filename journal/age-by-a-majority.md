# Age by a majority's clocks

## The problem

Release 0.1.0 judged age by the leader's clock and the dates of the leader's files. With `--max-age 168h`, one second of a clock eight days ahead trimmed the whole log, and nothing was logged. A clock that was behind when a file was closed did the same later.

## The options

These were weighed on paper. Only the last was built.

| Option | Why not, or why |
| --- | --- |
| The median of the reachable clocks | In a bare majority of two, it is one clock. |
| The time that a majority has reached, alone | It is safe for trimming, but one slow clock in a bare majority then dates records too early. Dating needs an upper bound and trimming a lower one. |
| Dates as entries in the log | Records of 0.1.0 would first be dated at the upgrade, so the disks would have to hold up to twice the retention. |
| The commit time in each batch | The same, and a batch has none while the clocks disagree. |
| **A span of agreeing clocks, and a vote** | It needs no new stored data, and it uses the dates that old files already have. |

The agreed time is the span of the closest majority of clocks, if that is under a minute wide. A peer's clock is itself a span, because its pulse was sent before it arrived and after the pulse that it echoes. So a paused validator cannot take old pulses for the present. Files are dated by the span's end and aged by its start. Each voter says how far its own files have expired, and the leader trims to the lower of its own view and a majority's.

The leader's own view is part of that so that it can count, alone, the most that a new retention would delete.

## What each part gains

The simulation gives a minority wrong clocks, and holds every trim by age to the true time.

| Build | Of 6 scripted cases, failed | Of 200 seeds, trimmed early |
| --- | --- | --- |
| Own clock, no vote, as in 0.1.0 | 5 | 22 |
| Own clock, with the vote | 2 | 0 |
| The agreed time, with the vote | 0 | 0 |

The vote alone stops a fixed minority of wrong clocks. The agreed time is for clocks that are wrong in turn, and for a jump of them all, which is believed only after a minute.

## What is left

A validator that fetches its log dates those files anew, so after most validators are replaced, records stay longer. The batches' commit times could correct that.

Clocks that were all wrong at boot still trimmed fresh records, so age has since been [counted in running time](wrong-dates.md#age).
