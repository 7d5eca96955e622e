# Dense gateways

**Problem.** With a million gateways, profiles showed the collector at 720 ns a record on a follower, against 100 with 35,000, and finding a gateway at 850 ns. Each gateway held three pointers, and a map held a fourth. Each write took a read lock, and then missed the cache about five times, one after another.

## Options

| Option | Against it |
| --- | --- |
| Keep the map, and prefetch the gateways | The collector still visits each, and a map cannot be prefetched. |
| One row of 128 bytes for each, with its name and newest key | A refusal needs 8 bytes of it. Older keys need a second store. |
| **Columns in pages that never change, and a table of names that is only added to** | Changing one gateway builds its page of 4,096 anew. |

Only the last was built. A reader loads one pointer, and takes no lock. Views share the table of names, and each passes over the numbers above its own count. The table has 64 shards, which double at different loads, so no import pays for them all. Raising limits on IDs copies only that column.

## Measurements

`go test -run - -bench AMillionGateways ./internal/protocol/state`, one run each on a busy machine.

| With a million | Before | After |
| --- | --- | --- |
| Finding a random name, in batches of 500, ns | 367 | 104 |
| One collection on twelve cores, ms | 13.4 | 0.9 |
| Bytes a gateway | 181 | 107 |
| The slowest import of 10,000, ms | 34.6 | 6.7 |
