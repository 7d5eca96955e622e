# A reader with no epoch missed a restore that a later one had given up

Found by a black-box test by a model that had not written the code.

## How it showed

An operator restored an old backup of 5 records, the log took 5 more, and a reader stored position 10. The operator then restored the newest backup, of 20. `weir read --from 11` and both clients went on with no error, past five positions that now held other records.

## Cause

A reader with no epoch was taken to be of epoch 1, and a log listed only the recoveries that it descends from.

## Fix

The note of the last epoch, beside the configuration and the backup, now also has the recovery that kept the least. If that is less than any in the new log's list, it is put at the head of the list. A reader with no epoch goes by the lowest position there. Earlier clients follow the list from its end, and never reach the addition.

## Test

The conformance case "a reader with no epoch hears of a restore that was given up", for both clients and `weir read`.

## What else was weighed

Lowering the new recovery's own `kept_through` would need no change to clients. But every outbox would then take all since the old backup for undone, and call it lost if the payloads were gone.

## What is left

A restore with another configuration and another backup finds no note. It then has just the inputs of a first restore, so its log cannot differ from that one's. `reader-misses-a-restore-made-elsewhere` shows this. A reader that names its epoch is always told.

## Cost

After such a pair of restores, `KeptThrough` gives zero for the error's epoch, as for any that the log does not descend from.

## Its test today

A reader now has a cursor, which names its epoch. The conformance case is "a reader hears of a restore that was given up".
