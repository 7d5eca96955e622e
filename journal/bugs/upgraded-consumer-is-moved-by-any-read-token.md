# Any read token could move a consumer from before level 5

A model that had not written the code found it.

## How it showed

Another program's read token took all ten records of a consumer that release 0.5.0 had made, and its own worker got none.

## Cause

[The fix for new consumers](read-token-makes-another-consumer-skip.md) left those with no list of tokens open to all.

## Fix

Level 6 gives each such consumer the default, which is the token of its own name. The state does not know whose token holds a lease, so it marks the leases of that moment, and the next save under each adds its token. Letting those leases only run on was considered, but their workers would then fail at some later restart.

## Test

`TestLevel6ClosesAnOpenConsumerToAllButItsWorkers`. The script is `test/known/fixed/upgraded-consumer-is-moved-by-any-read-token.py`.

## Cost

A token of another name needs `--allow` if its worker holds no shard at that moment, or is a Kafka client.
