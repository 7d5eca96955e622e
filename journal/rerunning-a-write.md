# Running `weir write` again

**Replaced** by [jobs that have names](write-jobs.md). The command keeps no note of its runs any more.

## Problem

After an interruption, the same command must finish the job without doubling a line. Yet two equal lines in a file, or the same text written tomorrow, are separate writes. Content alone cannot tell those cases apart.

Release 0.1.0 kept a note with a run's first ID, and found it by the first payload. Exports that share a header defeated that in three ways:

- The next day's export was taken for the rerun and met a conflict. The error advised `--fresh`, which deleted the note, so the real rerun doubled 411 lines.
- A shorter input, such as an export with only its header, finished the run. The real rerun then doubled 100 lines.
- Notes never expired, so the same text weeks later was swallowed with exit code 0.

The cause of all three is that the note did not say what the run had sent, and the command guessed.

## Options

These were weighed by their behaviour. None was timed.

| IDs from | Fails when |
| --- | --- |
| a new UUID for each line | anything is run again |
| a hash of the line | two lines are equal |
| a hash of the input up to each line | the same text is a new job, or the export comes in another order |
| an ID that the user passes back | the user does not; it remains as `--id` |
| a note found by the first payload | inputs share a first line, or the first line changes |
| a pool of unfinished lines, from which any equal line takes its ID | a job is abandoned, and another has an equal line: that one is dropped with no question |
| stopping every write while any run is unfinished | never, but one failure then blocks a gateway's unrelated jobs |
| **a note that lists what was sent, and a question on any overlap** | see below |

## Choice

A note lists a hash of each line, synced before the line is sent. A line that an unfinished run may have sent gets that run's ID if the input is its rerun, and a new ID only if the user has said that it is not. Every other case is a question.

- The answers name a run. A flag that means "start afresh" doubles lines when its own command is repeated.
- No answer deletes a note. Only finishing with all of its lines does, or `--forget`.
- The same input within an hour is resumed with no question, since exit code 4 says to run the same command again and scripts do so in a loop. The hour is a judgment: long enough for a retry loop or a person, and far short of a daily job.
- A pipe is read ahead into a temporary file only while it could still be a rerun. Reading it to its end would hang on `tail -f`.
- A lock on the note tells a live run from a dead one. Locks are tried under a lock on the folder, or a command that was only looking would make a dead run seem live.
- A run that is still going counts like an unfinished one, but cannot be resumed. At first it was ignored, and a second run beside a stuck one doubled every line. A run makes its note under the folder's lock, so that of two which begin together, one sees the other.
- A resumed run sends every line again, which also restores what a forced recovery lost.
- Past the lines that a note lists, IDs follow line numbers, so a changed pipe could double lines. Refusing pipes would not have been enough, since a run that began from a pipe has no digest to check a file against. Such a run now keeps the digest of its input so far, and a rerun is read that far before it sends anything. The digest has a file of its own, because release 0.2.0 would read it in the note as more lines.

## Evidence

`TestNoSequenceOfRunsDoublesOrDropsALine` plays a user with several jobs that share lines. They come as files and pipes, are interrupted, are exported again in another order, and wait for hours. The user answers each question truthfully.
Every run with exit code 0 must have a record of its own for each line, and at the end every record must belong to one.

It found a hole in the first version, which asked only about lines that were to get new IDs. A job with an old run of its own could resume the recent run of another job with the same text, and its own lines were left over. Now any line in common with a run that nobody has ruled out is a question.

With `-seeds 3000` there were 18,660 interruptions, 5,295 runs finished by a rerun with no question, and 12,621 questions. No run doubled or dropped a line with exit code 0.
One sequence ended in "lines are missing": a job had taken over the run of another with the same text, and also had one of its own.

| With this taken out | Seeds of 150 that fail |
| --- | --- |
| the question | 126 |
| handing out each ID once | 94 |
| the hour | 11 |

## What it cannot do

- Two jobs with the same text within an hour, of which the first failed, count as one until the first is run again. No evidence separates that from a retry.
- A pipe whose writer dies between lines, or in its first, looks finished. (In the middle of a later line it does not, since the earlier lines had line breaks.) So does a run killed in the instant between removing its note and exiting, though by then it has printed its result. The manual points such jobs to their own IDs.
