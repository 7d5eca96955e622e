# A second job with the same text passed for the first one's rerun

Found by a black-box test by a model that had not written the code.

## How it showed

A job from `morning.txt` ended in doubt. One from `noon.txt` with the same text exited with 0 and added no record.

## Cause

Any input with the same lines resumed an unfinished run within the hour, wherever it came from.

## Fix

A note holds a hash of its file's absolute path. If both runs name a file and the paths differ, the command asks.

## Test

`TestAnotherFileWithTheSameTextIsAskedAbout`.

## What else was weighed or tried

The file's inode would be too strict, since a rerun often exports the file again. The same text from the same path, or from a pipe, is just what a retry looks like, so such jobs still need IDs of their own.

`second-job-passes-for-a-rerun` shows what is left. The command gets the same arguments, input and notes from the rerun as from the second job, so it can only resume both or ask of both. Asking would end the promise that repeating a command is enough, which unattended retries rely on. That was built: the script passed, and ten tests of package `bulk` that repeat a command failed, so it was undone. The file's modification time fails as its inode does, and says nothing of a pipe.

The log then holds what it would if the first job had failed before it wrote anything. If that job is run again after all, it is written anew, and each has its records.

## Cost

A rerun from a moved or temporary file needs `--resume`.

## Its test today

`weir write` now [derives its IDs from the job's name](../write-jobs.md), and does not go by the text. `TestNoSequenceOfRunsDoublesOrDropsALine` demands that two jobs with the same text both commit.
