# The outbox

Refusal moves the backlog to the gateways, and we had left them the hardest part. The example gateway kept a file for each transfer, lost transfers after a restore, and lost and doubled them when two copies shared a folder.
The targets for a shipped outbox were 20,000 transfers a second, 10 million held in under 200 MiB, and a restart in 2 s.

## The store

This section and the next two describe the store of release 0.2.0, which [has been replaced](outbox-store.md).

The load is awkward in one way: references are the merchant's, so they may be random, and each new one must be looked up and inserted. The release is built without cgo, which rules out the C build of SQLite.
A small program (`outbox/stores` at `59f6ca8`, since removed) gave each store synced transactions of 128 transfers, with random references and 250-byte payloads, for one run of 6 s on a quiet 32-core machine.

| Store | Transfers a second | Bytes written for each | Peak memory |
| --- | --- | --- | --- |
| Pebble 2.1.7 | 78,570 | 996 | 90 MiB |
| SQLite, in Go (`modernc.org/sqlite`) | 30,698 | 7,613 | 118 MiB |
| bbolt | 21,760 | 4,881 | 66 MiB |

A B-tree rewrites a whole page for each random reference, and that gets worse as the tree grows, so these short runs flatter bbolt and SQLite. Pebble writes each transaction once to its log, and sorts later.
It also has a file interface with a crashable copy in memory, which made real power cuts a cheap test. Badger was not tried.

What it costs: the `weir` binary grew from 35 to 48 MB. And one of Pebble's dependencies, `cockroachdb/swiss`, builds only with the Go releases that it lists, now up to 1.27, so it must be updated for each new Go.

## One writer, and reads go through it

Pebble shows a change to readers before it is synced. If the sender saw a transfer that a power cut then undid, the merchant would put it again, it would get a new ID, and the log would hold it twice.
So one goroutine runs every step, reads included, and commits the steps that arrive together with one sync. Nobody hears an answer before that sync. The counts are stored in the same transaction, so a restart reads one key.
After a kill, Pebble replays bytes that may never have been synced. It flushes them to a synced table before `Open` returns (read in its `open.go`), so a power cut that follows a kill undoes nothing that was acted on.

Pebble takes damage in the last 32 KiB of its write-ahead log for an unfinished write, and silently drops the rest. One flipped bit cost 48 of 50 accepted transfers.
So the summary counts its transactions, and after each sync the count is written to a file of its own, `store/witness`. A store that is behind its witness does not open.
The witness is not synced until the outbox closes, since a second sync would double each caller's wait. After a power cut it may lag by what the kernel had not yet written, and damage to just those transactions then goes unseen.

The first version also looked up each reference in that goroutine. I had expected syncs to be the limit, but a profile showed the lookups taking 61% of its time at half a million transfers.
Callers now look first, in parallel, and the writer looks again only if a reference with the same hash has been added since. I did not time this change by itself on a quiet machine.

## Speed

The first version of the daemon took about 20,000 transfers a second while it also sent them. I had blamed the eight writes that each transfer costs the one writer. That was mostly wrong: the writer used a third of a core.

**The roofline.** A profile on an 8-core machine gave about 215 µs of CPU time for a transfer, in no one place: 60 in `net/http` and its system calls, 39 to sign, 24 to look for the reference, 23 in the store's merges, and 14 in the writer.
So eight such cores allow about 37,000 a second, and the writer alone about 70,000. Callers that wait add a third limit, which is their number over the time of about two syncs. The disk's bytes are no limit.
The daemon now takes 43,000 a second on eight cores of a faster machine, so what is left is HTTP and Ed25519.

| Change | What showed the need | What it gave by itself |
| --- | --- | --- |
| The writer runs the next steps during a sync (`e84503f`) | It waited for syncs for 40% of its time on an 8-core machine | 20,192 to 25,663, 10,632 to 13,265, and 13,451 to 21,666, in three pairs of runs on 32 cores whose host grew busy |
| The sender reads its claims beforehand, with cursors (`f07a3ea`) | Those reads were a fifth of the writer's time | No gain that could be told from noise. It is kept because a cold read of an old backlog no longer holds up every caller |
| The heap may reach 104 MiB before a collection, on at most eight cores (`115842f`) | An execution trace: 24 collections a second, with the world stopped for 13% of the time | With the two above, 20,507 to 43,272, as medians of three alternating runs on 32 quiet cores. On a busy machine, 19,400 became 23,100 with the heap alone and 27,000 with both |

The collector was the main limit, and a CPU profile hid it, since it showed only 7% there. Each collection also emptied the `sync.Pool`s of 32 cores, which made more garbage, and so more collections.
Setting it to 50% had kept 10 million transfers under 200 MiB, but a nearly empty outbox has a small live heap. A fixed size gives both. It costs a busy outbox 45 MiB more when it holds little.
On an 8-core machine that also runs the callers and three validators, every core is busy, and all three changes give only 17,684 to 20,416. There the larger heap gave nothing that could be measured.

A group is applied only after the one before it is synced. Applying at once would overlap a little more, but Pebble panics on a write that follows a failed sync.
Bloom filters for the last level, which Pebble's `Get` skips, would spare a block read for each new reference. They were not tried: past some 20 million references they would outgrow the cache, and a miss would read a whole filter.

**Restarting.** With 10 million transfers, two restarts took 2.3 and 3.1 s, where an earlier one had taken 0.5. `Open` flushes, which may start a compaction, and then waits for all compactions before it looks for obsolete files.
Opening once with compactions off, and then again, did not help, since even an empty log is flushed. Two restarts with that did take under a second, but a test that blocks compactions showed that it could still wait. So the store has its own small scheduler, which starts none until it is open.

## Cancelling

"Never sent" must survive a crash, so a mark has to be on disk before a transfer leaves. A single watermark is the cheapest mark, but it cannot be taken back:
a transfer put during an outage is picked up at once, and could then never be cancelled, though no validator had seen it. That is the very case in which people cancel.

So each row says `unsent`, `claimed` or `sent`. The sender stores `claimed`, and when its call returns, the client's `InDoubt` says which of the other two is true. A `DELETE` of a claimed transfer makes the sender give back its claims first.
A transfer that is `sent` is refused without disturbing the sender, so repeated requests cannot starve it. The price is one more write of a 70-byte row for each transfer.

## Draining at the pace

One call of `Write` at a time loses a round trip between calls, and the pacer does not make that up. The sender therefore keeps up to 16 calls under way, which share the gateway's pacer.
A paced call may last seconds, so the client gained `Entry.OnCommit`, and commits are stored as they come. With `--ordered` only one call can run, and the next is claimed beforehand. Each is two seconds of the pace, so the lost round trip is a small part.

## After a restore

Committed transfers are indexed by position, so those above the position that was kept are one range. The new epoch is stored last, which makes a crash in the middle harmless.
An ordered request names its epoch and commits nothing in another. Without that, the write that discovers a restore would itself commit ahead of those that were lost.
An idle outbox asks for the epoch every 30 s, which is about 1,200 requests a second from 35,000 gateways. It drops old payloads only just after such an answer, so a long outage that ends in a restore costs none.

## Who may call

Checking `Host` and `Origin` would stop browsers, but not another user of the machine. A token in a private file stops both with one mechanism, and costs a caller one header.
References are read from the path by hand, because Go's `ServeMux` redirects `a//b` to `a/b`, which would merge two transfers.

## Tests

The crash test alternates two kinds of process over one folder. One is the real `weir outbox`, ended by SIGKILL. The other runs the package on a copy of the folder in memory, and at the cut writes back only what was synced, or that and a random part of the rest.
Seven faults were put in by hand, and a test failed for each: no sync, no resend after a restore, `Write` in place of `WriteOrdered`, ordered calls that overlap, no second look for a reference, a claim that is not stored, and a cancel that does not ask the sender.
[The entry on its store](outbox-store.md#final-measurements) has the figures.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A database may round a time that is finer than milliseconds, so that is `malformed` in a `PUT` of a new name, unless it is from before the folder's upgrade to a release that refuses such times.

A transfer with legs needs `weir gateway bundles NAME on`. Until then a new one gets 503 and `unbundle`, and is not stored. One that the outbox took before it could know, as in an outage, holds back the rest, and is named under `problems`.

A `DELETE` waits two seconds by default. A payment that the outbox is sending again after a restore stays `waiting`, and gets no void.

`--max-age` can shorten the age at which a transfer is too old. Where the log forgets no ID, it is seven days unless you give that flag. A waiting one becomes `too_old` if the log forgets a later ID of its gateway.

Before an outbox answers 410, it commits a void, or has the leader's word that the ID is too old. So no other outbox can send that ID afterwards. Until then the answer is 202 or 503. After a restore it sends a void in either case.

- Order holds only within one outbox. Put a refund where its charge waits, or where a `PUT` of the charge has answered 200. A payment that an outbox has only found, as for a `GET`, has no place in its order.
- Only an outbox that holds a payload can resend it after a restore. Each stores the payments and voids that it tells a caller of, so a full one can refuse a `GET` too. One that holds another payload under the name cannot. Use lasting volumes, and let a replica empty before you remove it.

At `--max-size`, or with under 256 MiB free, the outbox refuses new transfers and goes on sending.

Add `&lost=true` to a prune, to give up the transfers that are `lost`, `too_old` or in `conflict`. One that has had a 410 still keeps its void for `--keep`. A pruned name is not paid again.

- On Linux, at a loopback address, the token counts only from the outbox's user, root, and those whom its file's owner, group and access list let read it, except for `/metrics`. Name any other caller with `--allow-user`, such as a local proxy, or one in another container whose groups the outbox cannot see.

A folder belongs to one log and one gateway, and a second outbox on it is refused. That holds on a network file system without locks too, where a start after a kill takes 5 s longer.
