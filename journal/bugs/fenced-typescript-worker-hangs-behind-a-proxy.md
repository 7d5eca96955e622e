# A fenced TypeScript worker hung behind a proxy

Found by a black-box test by a model that had not written the code.

## How it showed

A proxy dropped `Weir-Epoch`. A worker that lost its lease never claimed the shard again.

## Cause

With no such header, the client believes only the reasons in its table, which lacked those of consumers. So it repeated the save for ever.

## Fix

The table has `fenced`, `shard_held` and `consumer_stopped`.

## Test

"a worker's refusals count behind a proxy that drops the epoch". The script is `test/known/fixed/fenced-typescript-worker-hangs-behind-a-proxy.py`.

## Cost

None.
