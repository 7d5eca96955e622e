# A filter by time is a plain test

**Problem.** A range promised the records that were *written* in it, and tried to recover true times from wrong clocks with steps, leaps and "sure" times. Three scripts showed records left out: with clocks behind from the founding, wrong for longer than their error, or wrong until the end. No rule can mend that, since equal shifts of all clocks give equal inputs. A month also needs the merchant's time, not the commit's.

A range now tests stored bytes: the record's `time`, or the signed time in its ID. `done` went too, since a record of any time may yet commit.

## Finding a range

IDs arrive out of order, so bisection cannot find them.

| Option | Against it |
| --- | --- |
| The least and greatest time of each segment | One straggler spoils 64 MiB, and segments differ between validators. |
| Bounds from a batch's column of IDs | Every batch's header must still be read. |
| Intervals kept as entries are applied | It adds work for each record to the leader's loop. |
| **Up to 8 intervals for each 1,024 positions, made by upkeep** | It is one more kind of file. |

Only the last was built. Fixed positions make a file's name say what it holds, and any block may be missing. The worker reads new batches from the cache. `BenchmarkAdd` gave 22 ns a record for fresh IDs and 48 ns for IDs spread over an hour, on a machine that other work kept busy.

These are bytes read by the process, from `/proc/PID/io`, in single runs. Release 0.4.0 wrote the log of 450 MB and 4 million records, with one ID in 200 up to an hour late. The validator's figures include its scrub.

| Range | 0.4.0 | Not yet indexed | Indexed |
| --- | --- | --- | --- |
| Validator, 50 ms of `time` | 1.7 MB | 2.5 MB | 1.0 MB |
| Validator, 50 ms of IDs | No filter | 471 MB | 13.6 MB |
| Validator, 1 s that only 12 stragglers have | No filter | 468 MB | 7.3 MB |
| Backup, 50 ms of `time` | 28.6 MB | 28.8 MB | 28.9 MB |
| Backup, 50 ms of IDs | No filter | 476 MB | 41.4 MB |

Opening that backup takes 27.1 MB. The idle validator indexed its old files in under 2 s, from the page cache, into 150 KB. A range by ID reads about a second of log, since gaps of under a second are closed.

## Undated records

| Option | Against it |
| --- | --- |
| Always return them | They would be in every month. One trimmed record with no time would also fail every range for good. |
| Return those whose neighbours are in the range | That is the guess again. |
| Count them in the page | A program that ignores the count loses them silently. |
| **Count or return them on request, and otherwise fail** | An old program meets an error. |

We first built the third. The old black-box check, which reads as an old program does, then missed records 11,696 times in one run. So a request must now say what it wants. Which ranges count such a record [was narrowed later](bugs/outage-leaves-undated-records.md).

## Trimmed records

Without a summary of them, every range would fail once anything is trimmed. The checkpoint therefore carries one, which a joiner receives with it. It is worked out before the checkpoint that saves the trim, and is no replicated state, so it needs no level. For records that an earlier release trimmed, the only bound is the next date and the highest from which the dates ever fell.

At level 3 the state still notes steps, because a validator of 0.4.0 may fetch that checkpoint and searches by them.

## What went wrong

The count of undated records had three holes, and the model of ranges had been told to excuse two.

| Hole | Fix | Cost |
| --- | --- | --- |
| Files with no index were bisected by time, which guessed that the records skipped were all dated. | Bisection is deleted. | A range of `time` reads such files whole, and not the 2.5 MB above, until they are indexed. |
| Trimmed records with no time were passed over. | Their summary now meets the same rule as a block of the index: it gives the exact count, or says that it cannot. | A summary has no count by gateway. Failing there was tried first, and in a black-box run that refused 31 searches. |
| Over HTTP, a record's cursor could reach a tail's client before the count of what it had passed. | A scan that has counted stops before its next record. | More and shorter scans where the two kinds alternate. |

Of records that 0.4.0 trimmed, no count exists. Failing there would have broken every range by time on an upgraded log or a pruned backup for good, so the page says `undated_unknown`.

Old files were first indexed by upkeep's last job. The scrub and the ID index left it almost no turns, and an idle validator had saved nothing after six seconds. It now goes before them, and takes half of the spare time.

Its steps were then 8 MiB on an idle validator, which is how the 2 s above was measured. In `TestARestoredValidatorNeedNotReadItsLogBack` the first one held a slow disk through the election. It now waits for a leader, and fits its steps to the time of a sync, as the scrub does.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A record's time is `null` for a minute after the voters' clocks jump, or if the leader starts within five minutes of its machine's boot and an hour or more past the last record, since a wrong clock at boot looks the same. If most clocks are wrong together, records keep those wrong times.

A record with no `time` is counted, or fails a read, only if the range meets the times between the dated records on either side of it. Once it is trimmed, that is any range which starts no later than the first time that is kept.

The clients fail at an undated record, unless their filter has `IncludeUndated` or `CountUndated` (`includeUndated` or `countUndated` in TypeScript).

Validators remember roughly which times they have trimmed, so recent ranges still work. A read fails with `trimmed` if a trimmed record may match, or if it cannot count the trimmed IDs that hold no time. Read from `first_position` to accept what is left.

A page has `undated_unknown` if trimmed records with no `time` may belong to its range, and it cannot count them. Where the log was trimmed below level 4, or a backup was pruned, a range by ID also needs a `since`.
