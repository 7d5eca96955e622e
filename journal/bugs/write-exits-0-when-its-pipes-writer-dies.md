# `weir write` took the death of a pipe's writer for the end of its input

Found by a black-box test by a model that had not written the code.

## How it showed

With `--format whole`, the writer of `pay 1250` was killed, and `pay 12` committed. With lines, an export that was killed between two of them left half a job, and exit code 0.

## Cause

A pipe ends in the same way however its writer does.

## Fix

`--format whole` and `weir sign` take no pipe, since half a payload cannot be taken back. For lines the exit code is still 0, which is a known issue. Nothing wrong commits there, and a repeat finishes the job. The manual shows how to save an export first.

## What else was weighed or tried

A finished export of two lines and a killed one of three give the same bytes and the same end, so no reader can tell them apart. The writer's exit status belongs to its parent: a search of `/proc` misses one that has died already, or is behind `ssh`. In a trial with the script's export, a small reader that searched as its first act found the writer in none of 20 runs. So the only rule that fails the killed export fails the finished one too. To refuse every pipe, or to demand a count of lines, would break each script that follows the manual, for what `pipefail` already reports.

Another model tried to refute this, and could not. Even a sure way to learn the writer's exit status would not do: in `export | cat | weir write`, with the export killed, the three ended with 137, 0 and 0. The pipe's only writer had succeeded, so only the shell knew of the failure.

## Cost

A script that pipes one payload must save it first, or use `--format jsonl`.

## Where else it was looked for

Half of a JSON line does not parse, and half of a plain line was refused already.

## Test

`TestOnePayloadIsNotTakenFromAPipe`. `test/known/bugs/write-exits-0-when-its-pipes-writer-dies.py` shows the rest.
