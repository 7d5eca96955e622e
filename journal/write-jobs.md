# `weir write` names its jobs

## The problem

Release 0.4.0 kept a note of each unfinished run on the host's disk, with a hash of every line, and guessed from it whether a command repeated an earlier one. Three scripts showed wrong guesses. A run that was killed just after it had removed its note was doubled by its repeat. A second job with the same text passed for a repeat, and wrote nothing. A pipeline whose interruption came a second late looked finished, and was doubled. In each case the two situations give the command the same input, so no rule could tell them apart.

## The options

| Option | Verdict |
| --- | --- |
| IDs from a hash of the input | Two jobs with the same text become one. A pipe cannot be hashed before it is sent, and hashed IDs are the costliest for the index. |
| Print a first ID, and let `--id` resume | It is safe, and stays. But a scheduler has a name and a time for each job, and no UUID. |
| Demand `--job` or `--new` | It would stop old scripts before they double anything, but `weir write hello` would fail. |
| A name and a time, which are made and printed if none is given | Chosen. |

The cost is that a bare command, repeated after a failure, is a new job. So exit code 3, which invites a plain repeat, is given only if nothing was sent, and every later failure prints the flags again.

## The IDs

The write that has `n` before it gets a UUIDv7 of the job's time plus `n / 4096` ms, with `n % 4096` in the 12 bits after the version. The second half is that of `api.DeriveID` for the name, a zero byte and the time in decimal milliseconds.

The first design added `n` to the low bits of one derived ID. Counting in the first half is better, because the index compares only that. The time must then be inside the hash, or two jobs of one name that are a millisecond apart would share IDs. Two jobs collide only if their times overlap and 61 bits of hash agree.

Lines always go in order. What has committed is then a prefix, so a changed input meets its conflict before it can commit anything new.

## Measured

Two million short lines went to three validators, which shared three cores with the command on a busy machine. Each ran once, so the figures are rough.

| Run | Seconds |
| --- | --- |
| Release 0.4.0's command, in any order | 46 |
| A new job, in order | 39 |
| A job dated 15 hours before the four million records ahead of it | 39 |
| A repeat of the whole first job, in which every line needs a lookup | 140 |

A repeat could find its place by bisection, but would then miss a changed line.

Three sample files were saved again in 128 other ways, and each was sent as a repeat of its job. Line ends, byte-order marks and blank lines made no difference. Every change to a committed payload's bytes stopped at a conflict, or was refused with its cause.

## What went with the notes

The clients no longer try to prove that a write has *not* committed. That took a question before each request, blank writes to try a proxy's limit, and a comparison of ports to detect proxies, and a silent proxy still defeated it. A void gives the same proof through any proxy.
