# A transfer's ID follows from its name

## The problem

An outbox gave each transfer a fresh UUIDv7, and decided cancellations by what it remembered having sent. Both facts lived in one folder. Two replicas of a merchant's service paid one order twice, and so did a retry after a lost disk. A folder that went back to a snapshot could pay a transfer that it had called cancelled.

Release 0.4.0 tried to detect old copies, with tags in IDs, searches of the log at each start, birth times of files and a notice. Eight scripts still showed it doubling, misreporting or stalling.

## The options

| Option | Why not, or why |
| --- | --- |
| Better detection of old copies | The log cannot show what a folder accepted and never sent, and a second outbox is no copy at all. |
| The log dedupes by reference | A reference has no order, so it can never be forgotten. That is 58 GB a day on each validator at normal load (calculated). |
| A numbered stream for each outbox | It finds an old copy with one read, but two replicas still pay twice. |
| **An ID made from the reference and the caller's time** | Chosen. Every outbox makes the same ID, and the log can still forget it. Callers must store a time. |

A cancellation is then a void under the same ID. The price is that none is final in an outage.

## What follows in the outbox

- **Rows keep their layout.** They were ordered by their IDs, which derived IDs cannot do. The same 16 bytes now hold a rising number and the time of creation, and the ID is worked out when it is needed. An old row's UUID serves as its key, so the migration rewrites only the rows whose state changes.
- **A claim is no longer written to the disk,** since nothing depends on whether a transfer has left.
- **Voids travel beside the transfers.** In line with them, a void would wait behind the whole backlog, and would stop everything on a log that takes no voids yet.
- **A cancellation does not stop a call at once.** A steady stream of them would then abort every request. A call that is still open after 250 ms looks for cancelled transfers, and goes on without them. So an outage ends with the void alone, and on a healthy log the two simply race.
- **A new state, `conflict`.** Another payload under a transfer's ID used to read as `cancelled`, which must now mean a void.
- **Pruning needs no clock to be right,** because the log answers for a pruned name.
- **The report of disorder after a salvage went.** It could speak of only one outbox, and the salvage itself names the damaged positions.
- **`--init` is off by default.** An empty folder no longer pays twice, but it would hide a disk that failed to mount, with transfers waiting on it.

## What it costs

These ran on four cores of a busy machine, shared by the callers, the outbox and the cluster, so they are rough.

| Benchmark in `outbox` | Release 0.4.0 | Now |
| --- | --- | --- |
| `Backlog`, draining with no pace, two runs | 45,800 and 51,500 a second | 51,700 and 52,400 |
| `Steady`, putting and committing at once, median of five | 19,000 a second | 17,200 |

I did not find out where the second row's tenth goes. Each request now has a header more, and a hash.

## The upgrade

The log cannot recognize the repeat of a reference that was paid under an old ID. The first plan was for a gateway's first derived ID to raise its limit past all earlier IDs. That fails twice over. Outboxes upgrade first, so that ID commits under validators which know nothing of it. And under load some transfers are created before the last old ID but first put after it, and would be stranded.

So each folder decides for itself, once, the time at or before which an unknown name is `too_old`. `docs/format-outbox.md` has the rule. The simplest safe time is the folder's first start, but that strands the same transfers. A validator of 0.4.0 can still search for old outboxes' IDs, so an upgraded folder uses that to show that it knows them all. It skips its own runs of positions, and stops at 256 questions. In the test on real processes, an outbox was upgraded with 1,478 transfers waiting and twelve tills selling. All 9,028 transfers and 14 voids were in the log once.

[An independent test](outboxes-tested-independently.md) then found ways past this guard. It says how they were closed, and which two cannot be.

## Wrong guesses

- I first judged a transfer's age by the outbox's own clock. A clock that jumped a year then turned down every transfer. Now a validator's time must agree, and until one has told it, the log decides.
- I let later transfers pass one that was being cancelled. In `test/outbox`, a copy that the proxy had held then beat the void, and committed out of order. Now they wait for the void, unless the log takes none yet.
- I let every void overtake the backlog. The black box's drill remembers IDs for only 8 s, so the log forgot such a void, and 53,907 unsent transfers behind it became `too_old`. Making voids wait for their batch on such a log passed the drill, but was dropped for the simpler rule that a void never raises its gateway's limit.
- A chunk recorded the highest position of its commits only, so a restore passed over chunks that held nothing but voids.
- Renaming "book" to "chunk" also renamed a field of the catalog. The stored samples caught it.

## The model test

`outbox/model_test.go` runs three outboxes through power cuts, wipes, old copies, prunes, trims and restores, behind a proxy that delays, repeats and falsely refuses. It replaces about 1,200 lines of cases. These bugs were planted, one at a time:

| Planted bug | Seeds that fail, of 24 |
| --- | --- |
| The ID depends on the time of acceptance | 24 |
| `cancelled` is answered without the log | 24 |
| A void that has lost counts as cancelled | 24 |
| An unknown name is a 404, whatever the log holds | 24 |
| Voids are not sent again after a restore | 21 |
| A trimmed void is taken for a payment | 13 |
| The rest of a batch is dropped after a conflict | 13 |
| A restore is thought to keep one more position | 11 |
| A lost transfer that is put again is not sent | 7 |
| A chunk's highest position leaves out voids | 4 |

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A reference gives its own time if it is a UUIDv7 with hyphens, or a ULID that has a letter and a year from 2020 to 2099.

Two references collide only if they share a time and 73 bits of hash.
