# A move back took a slow shard forward

It was found by a black-box test by a model that had not written the code.

## How it showed

`resume --from 17` moved a shard at position 0 to 16. Eight records never came, and the answer said only that two shards were resumed.

## Cause

`--from` put every shard at the position, whichever way that was.

## Fix

It leaves a shard that is further back, and says so. It is refused if all are. `--skip-unread` moves them forward, and the answer names what each gives up. A shard that stays still loses its lease, since its worker may be past the saved cursor.

## Test

`TestAMoveTakesNoShardForwardUnlessToldTo`. The script is `test/known/fixed/moving-a-consumer-back-moves-a-slow-shard-forward.py`.

## What was tried

Refusing the whole command was considered. One slow shard would then force a command for each of up to 1,024.

## Cost

Level 5; at level 4 such a move is refused. A script that moves a consumer forward needs the new flag.
