# A repeated resume named only half of what its shards gave up

Found by a black-box test by a model that had not written the code.

## How it showed

The answer to `weir consumer resume --skip-trimmed` was lost. The repeat exited with 0, and named the losses of 8 of 16 shards.

## Cause

The state kept 400 bytes of each command's answer for its repeats.

## Fix

From level 6, the last four long answers are kept whole, up to 256 KiB each, which holds that of 1,024 shards. An older one is cut between words, and says so.

## What else was weighed or tried

To keep all 256 whole could add 64 MiB to the state. Each shard's former position would serve only this command.

## Cost

At most 1 MiB of state, and about 50 KiB for a resume of 1,024 shards.

## Where else it was looked for

It holds for every command that succeeds. A rejection changes nothing, so the command can be given again.

## Test

`TestARepeatedResumeSaysAllThatShardsGaveUp`.
