# A restore with `--gone` misses an idle old cluster

Found by a black-box test by a model that had not written the code. It is open. The fixes below were only reasoned, and none was built.

## How it showed

The old cluster ran with no writes, so its archive did not grow, and the restore passed. Both clusters then acknowledged position 6.

## Cause, and what a fix would take

An idle uploader could rewrite one object every few seconds, and a restore watch that. It would cost a request each time for ever, and still miss a cluster that cannot reach its bucket. Stopping a cluster whose archive was taken over would let any restore with that bucket stop production.

## Test

`test/known/bugs/gone-misses-an-idle-old-cluster.py` is expected to fail.
