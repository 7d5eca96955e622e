# When every clock is wrong

## The problem

In release 0.2.0 a date could never go back, and a new process believed its first reading. Two validators that booted a year ahead for 2 s therefore dated every later record next year. A read of today left those records out, and `--max-age 30d` trimmed fresh ones. Waiting longer before believing a jump only moves the fault: nothing on a machine can tell a clock that is a year ahead from a year of downtime.

The options below were weighed on paper. Only the chosen ones were built.

## Age

| Option | Why not, or why |
| --- | --- |
| Wait a minute at boot too | A bad time server lasts longer than a minute. |
| Count each gap between two files as at most an eighth of the limit | Each jump still trims that much too early. |
| Ticks in the log | An idle log would grow, and it could not start before level 3. |
| **Count running time** | A validator's age clock is monotonic time, and goes on after a restart from a reading that is saved with its notes. It cannot gain on the true time. The price is that downtime does not count. |

Retention no longer uses the agreed time at all. [The vote](age-by-a-majority.md) stays, for files that earlier releases dated.

## Dates

A first reading more than about an hour after the log's last date counts as a jump, so the records of the next minute have no time. A limit of days would spare a quiet log that minute, but would believe a hardware clock that is set to local time. No time is better than a wrong one.

Dates now go back, and the state lists the positions at which they did.

| For the records whose dates are contradicted | Why not, or why |
| --- | --- |
| Show them as undated | It is simplest, since the dates that remain are in order. But while the clocks are a year behind, it would withdraw a year of right dates, and a read of January would find nothing. |
| Find them by their own dates only | A read of the day on which they were written would miss them. |
| **Find them by their own dates, and in any range that they may belong to** | A wrong guess about which side was right adds records to an answer, and never hides one from its own date. |

[A later entry](filters-are-plain-tests.md) replaces the following guess. It was that the later clock is right, unless the dates afterwards leap forward as far as they went back. The present time counts as the latest clock, so a log or a backup of 0.2.0 that ends in wrong dates reads rightly before anything is written to it.

## What 10,000 seeds found

Four seeds of the simulation failed on dates, from two causes.

**A reader with no agreed time believed the dates** (seeds 3867, 8276 and 9106). Four clocks came right together, and the log ended in dates that were ten minutes ahead. Two followers exchange a pulse only every 150 ms, so each held two old readings and two new ones, which is no majority. It then left the wrongly dated records out and called the range complete. A validator that had just started, or was cut off, would have done the same. A directed test showed a second form with five and seven voters, where the old readings still made a majority.

| When only a validator's own clock contradicts the last date | Why not, or why |
| --- | --- |
| Believe the dates | This was the fault. |
| Believe its own clock, as a read of a backup does | A clock that boots years behind would put every date in doubt, and the reader would take trimmed records to be older than the range. |
| Always refuse | One wrong clock would stop that validator's reads by time, though a majority knows better. |
| **Refuse while no majority agrees, and for a second after its own clock was set back** | The reader asks again or asks another. With the refusal alone, the directed test still failed with five and seven voters, which is why the second was added. |

**The state forgot a date that only undated batches carried** (seed 2724). A leader took a date for a batch in rows, which has no room for it. The log then moved up a level while the clocks disagreed, so its undated batches repeated that date. The state followed only known dates, and the next leader began again from zero, which broke the order that bisection needs. Release 0.2.0 followed every batch's date field, and the state now does so again.

## What is left

The log shows a wrong spell only through a step back. So records keep being found by their wrong dates alone if the clocks were behind from the founding, or if they were wrong for longer than they were off by. In the second case the error is at most that offset.

A validator whose own clock is still wrong learns from its peers' pulses that theirs have come right, so for that moment it still believes the wrong dates.
