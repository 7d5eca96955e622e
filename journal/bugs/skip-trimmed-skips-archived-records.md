# `--skip-trimmed` skipped records that the archive served

It was found by a black-box test by a model that had not written the code.

## How it showed

A worker was told that positions 1 to 5 were gone. The command that its error named moved it to 96, and said nothing of the ninety records between.

## Cause

The resume took the trim point for the log's start, while the claim took the archive's.

## Fix

`state.OldestServed` is the one meaning of the oldest record, for claims, saves, resumes, new consumers and the status. A command records whether any validator reads the archive. The answer names the positions that each shard gives up. At level 4, where the old rule must hold, a validator refuses a resume that the two rules would end differently.

## Test

`TestSkipTrimmedGivesUpOnlyWhatNobodyServes`. `TestConsumerCommandsAtLevel4ReplayAsInRelease050` compares the states after 45,000 seeded entries with those that release 0.5.0 computed. The script is `test/known/fixed/skip-trimmed-skips-archived-records.py`.

## What was tried

Always going by the archive's start was considered. It would leave no way to skip in a cluster whose validators all lack the key.

## Cost

Level 5. A consumer that is added without `--from` now starts in the archive, if that is served.
