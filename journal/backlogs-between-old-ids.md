# Backlogs that fall between old IDs

**The problem.** With two outboxes on one gateway, the IDs of the one that is behind lie under the gateway's watermark, in times that old runs cover. Beyond the newest 50 million writes no filter is left, so every such ID was looked up.

## Options

| Option | Verdict |
| --- | --- |
| Several watermarks or intervals for each gateway | Useless when both outboxes took transfers in the same milliseconds, as replicas do |
| Keep all filters | 1.25 bytes a key: 19 GB for seven days at 25,000 a second (calculated) |
| Store filters in the runs | It reads the least, but needs a new format, and adds a quarter to what every log's index writes |
| Make filters of the parts that lookups read in vain | Chosen. It needs no format, and costs nothing until it is needed. |

A backlog moves through time, so it meets one or two runs at once. Making their filters reads 5 bytes for each old key, or 24 if it is sealed. A derived run is sorted by hash and needs a filter of the whole, so those with only UUIDv7s now stop at 16 spans. That makes up to 3,800 files of 60 billion keys, in place of 256.

## Measured

All figures are from four cores of an AMD EPYC that other work shared, so rates are rough. Counts are exact.

`BenchmarkTwoOutboxes` has 100 million keys of history. These are for each ID of the backlog:

| Runs | Lookups before | After | Reads before | After |
| --- | --- | --- | --- | --- |
| Derived, as a rush leaves them | 1.00 | 0.013 | 2.34 | 0.025 |
| Derived and merged | not run | 0.011 | not run | 0.023 |
| Sealed | 1.00 | 0.011 | 2.12 | 0.023 |
| Sealed and merged | not run | 0.011 | not run | 0.033 |

`BenchmarkTwoBacklogs` drains a million transfers from real outboxes into one validator, which has 100 million records of history, a minute's retention and a disk of 11 MiB/s. None ended `too_old`.

| Trial | One outbox, a second | Two, an hour apart |
| --- | --- | --- |
| 1 | 19,075 | 23,389 |
| 2 | 33,148 | 30,043 |
| 3 | 29,047 | 30,647 |

The first trial came just after the history was written, and probably shared the disk with its upkeep. The other two give 98%. In those, two outboxes had about 400,000 attempts refused as `out_of_order` or `over_share`, against at most 17,000 for one. We think that each takes the whole gateway's pace for its own.

## What went wrong

- False hits of a section's filter counted as vain reads, so the same section was read again and again: 3.8% lookups.
- A section's range was taken from a page after the next read had overwritten it. Only runs of over five million sealed keys have such a page, so only the full benchmark showed it, as 25% lookups. No answer was wrong, since a filter is made of whatever range it claims.

## Left

If any gateway sends random IDs, derived runs still grow to 256 spans, and only a seventh of one fits in the budget.
