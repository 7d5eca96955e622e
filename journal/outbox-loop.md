# The outbox's one loop

## The problem

One outbox sent about 79,000 transfers a second, and two thirds of its CPU time went to signing. [Bundles](senders-bundle.md) remove that. The next limit is the store's loop, which runs every step on one core. A profile gave it about 8.5 µs a transfer on a busy machine, and the process allocated about 12 KB for each.

## What changed

The gains are the parts of that profile which each change removed. They were not timed apart.

| Change | Saves in the loop |
| --- | --- |
| The sender's step only copies records and payloads, with one read for each frame. They are decoded, hashed and checked outside it, and a payload that fails is read again the old way. | 1.9 µs |
| Each bucket of an index of references has a Bloom filter of one cache line, so a new reference is mostly not read for. That costs a byte of memory a row, and nothing on disk. | About 1.4 µs, and more in a larger folder |
| Transactions share their buffers, and a chunk gets its room at once | About 1 µs |
| A row is found by its key's number, with a search only where rows have been removed | 0.3 µs |

## Results

Eight callers put 500 transfers a request, each of 250 random bytes under a random reference, and the outbox sends them in order to three validators. All share one 32-core AMD EPYC virtual machine. These are commits a second over a million transfers, in three runs of `e78c938f` and `0b87774a` in turn. The host held back much CPU time in the first two runs of the latter.

| Case | Before | After |
| --- | --- | --- |
| A signature each, in memory | 75,000, 79,000, 87,000 | 99,000, 73,000, 135,000 |
| A signature each, all on one disk | 57,000, 67,000, 69,000 | 119,000, 134,000, 126,000 |
| Bundles, in memory | | 231,000, 188,000, 234,000 |
| Bundles, all on one disk | | 138,000, 123,000, 191,000 |
| Bundles, in memory, over four million | | 160,000, 139,000, 209,000 |

So the medians rose 2.9 times in memory and 2.1 times on the disk, where we wanted three. The rows with a signature each also hold the validators' own gains between those commits.

```sh
CGO_ENABLED=0 TMPDIR=/dev/shm go test -tags extras ./outbox -run '^$' -bench Steady -transfers 1000000 -together 500 -callers 8 -bundles
```

## What is left

The loop is still full, at about 4.5 µs a transfer, and no one part is large: 1 µs to look for the reference, 1 to add the row, 1 to settle it, and 0.6 to write the journal. A larger heap, `GOGC=150`, gained nothing. The next steps would be to write the journal outside the loop, and to settle a run of consecutive rows as one change, which needs a new format. Until then, a gateway that needs more runs more outboxes.

## The answer, by hand

Encoding the answers by reflection took a seventh of the outbox's CPU time, and each caller waited for it. Without that, one run each on a busy machine gave 176,000 and 214,000 a second. On an idle 32-core EPYC, in turn with `744a7fa4`:

| Case | `744a7fa4` | With bundles |
| --- | --- | --- |
| In memory | 82,000, 81,000, 86,000 | 216,000, 233,000, 219,000 |
| All on one disk | 70,000, 76,000, 70,000 | 206,000, 214,000, 201,000 |

That is 2.7 and 2.9 times, and still short of three. The loop's parts are as above.
