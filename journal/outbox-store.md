# The outbox's store

**Problem.** The outbox holds money that exists nowhere else, and its store hid its failures. A flipped bit in Pebble's manifest made it delete intact tables, one in its log dropped accepted transfers, and one in a table stranded all that lay behind it. A full disk hung it, and a lack of inodes panicked its host. Each earlier mend (a witness file, a watched file system, a scheduler for merges) had covered one more case. [The format](../docs/format-outbox.md) describes what replaced it.

## The test came first

`outbox/faults_test.go` runs a short history with restarts and cancellations. It fails each file operation in turn, once or from then on. It also deletes, halves and zeroes each file, and flips a bit at many places in each. Afterwards the merchant repeats every transfer, and the log must hold each exactly once.

| Store | An operation fails from then on | An operation fails once | A file is spoilt after a kill |
| --- | --- | --- | --- |
| Pebble, as in 0.2.0 | 47 panics and 11 hangs in 330 | 36 panics in 330 | 82 of 148 strand transfers |
| Pebble behind a guard (`63371fe`) | 11 panics, and 30 could not start again, in 330 | 13 panics, and 29 could not start again, in 330 | 82 of 148 strand transfers |
| Our own | no failure in 1,079 | no failure in 1,079 | no failure in 1,355 |

For Pebble these are the first 330 operations, each in a process of its own. The new store was given tiny books and journals, so that its history has checkpoints and an index, and so more files.

The guard was a first attempt of 40 lines, which stopped at the first background error and parked goroutines that would panic. A wrapper that never returned an error to Pebble could probably have cleared the first two columns, at the price of leaking the store. No guard helps the third column. One bad block takes some fifty unrelated keys with it, and older versions of those keys may show through, so a cancelled transfer could come back. A bad manifest takes everything.

## What was built

The work is nearly sequential: transfers are put, sent, expired and pruned in the order of their IDs. So rows lie in books of 4,096 that are rewritten whole, and payloads stay in the journal that first took them. Nothing is merged, and there are no tombstones, so expiry gives space back by removing a file. Only references are random. Their index is made from the books, and where it is damaged a lookup reads the books.

Rows are stored twice and payloads once. A lost row would let a reference be paid twice, and nobody could name it. A lost payload has a name, and the merchant can put it again. Twice the payloads would have added half to the disk.

Two copies also settle what a witness could not. After a power cut, one copy of a log cannot tell a flipped bit in its last frame from an unfinished write.

| Transfers taken a second, median (range) of three alternating runs on 32 cores | Pebble, `62ed64f` | Our own |
| --- | --- | --- |
| 256 callers | 43,834 (40,634 to 44,475) | 50,124 (50,034 to 51,949) |
| 256 callers, `--ordered` | 42,642 (42,501 to 42,866) | 46,171 (45,094 to 47,302) |
| 32 callers | 17,406 (17,214 to 17,459) | 13,787 (13,690 to 14,313) |

Few callers wait for the sync, and lose a fifth. The likely cause is that two growing files cost more to sync than Pebble's one recycled file, but that was not measured apart. A waiting transfer takes 529 bytes of disk, where it took 427. The store is also about 2,000 lines longer, and Pebble stays in the binary to convert old folders.

## An old copy

| Way to find one | Verdict |
| --- | --- |
| A file's birth time | Kept, to stop a copy from cancelling. Alone it cannot tell a move from an old copy, and it misses a disk's snapshot. |
| IDs that a copy can predict, and so look up | Not built. The copy would give those same IDs to other transfers. |
| Each gateway's newest ID in replicated state | Not built. It costs every commit, and a second writer would hide the ID. |
| A search of the log for a later ID with the folder's tag | Kept. The ID index's watermarks nearly always show that there is none, with no read. |

## An empty mount point

A new folder where a disk failed to mount would pay repeated references again, and it knows nothing of the folder that it hides.

| Hold a new folder if the log has | Verdict |
| --- | --- |
| An ID with a tag made from its host name and path | Built first. It missed a container's new host name, and a folder that had been moved there. |
| An ID of any outbox of the gateway | Not built. It is the safest, but release 0.2.0 let two processes write as one gateway, and every second outbox would be held. |
| An ID that was given at the same path | Kept. A failed mount cannot change the path. Two bytes of each ID stand for the present one, and the folder's tag is random again. |

The price is that a gateway's second outbox at the same path on another host is held once. Nothing tells it from a container that has lost its volume. The first outbox is never held for the second, because only a folder that starts empty goes by the path.

The search used to end after the gateway's 16 oldest IDs, which missed a folder that had been moved after more transfers than that. It now goes on to the newest ID by halving the span of dates, in at most 48 more lookups. It still misses a folder that has had no transfer accepted and committed since it was moved or upgraded, one whose records have all been trimmed, and perhaps one that another writer has outlasted.

## Wrong clocks

Expiry compared each commit's date with the clock, in the order of positions. One date in the future stopped it, and a clock in the future would have expired everything. Now it notes a position 32 times in each `--keep`. That position is old once the outbox has run for so long, or once both its clock and the log's dates have moved that far. Running time alone would never expire an outbox that runs for a minute a day.

Pruning goes by the order of acceptance, and believes no date that lies in the future or before an earlier transfer's. It can still take early the very first transfers of a folder, if they were accepted under a slow clock that was put right before they were noted.

## What went wrong

- The first version kept a last frame whose payloads were torn in both copies, so as to name them. The merchant's repeat was then told `waiting`, and the transfer later became `lost`. The crash test lost 2 of 5,089 that way. An empty frame now follows each sync, so only a frame with nothing behind it is taken for unfinished.
- Books left memory only when another was read, so ten million transfers took 1.6 GB. No small test showed it, and one now counts the books.
- One run in some thousands of the failing operations stranded everything, with no fault in the store. The client showed the log's identity a moment before its epoch, and the outbox stored epoch 0.

## Final measurements

Payloads are 250 random bytes, under random references, from 256 callers over HTTP unless a row says otherwise. The first table is of `33673a4` and the second of `9084772`, without cgo.

Here the outbox sends to three validators while it takes transfers, and all share one quiet 32-core AMD EPYC virtual machine. Each cell is the median of three runs, with the worst in brackets. Callers that wait together share a sync, so the rate rises with their number.

| Case | Transfers taken a second | Committed a second | A caller's p99 wait, ms |
| --- | --- | --- | --- |
| In any order | **50,124** (50,034) | 49,896 (49,776) | 11 (12) |
| `--ordered` | 46,171 (45,094) | 45,915 (44,834) | 13 (13) |
| In any order, from 32 callers | 13,787 (13,690) | 13,763 (13,664) | 4.0 (4.3) |

Here it takes 10 million transfers during an outage, is killed, and drains them to a stand-in validator that names a pace and answers in 50 ms. This is one run on a busy machine of the same kind.

| Figure | In any order |
| --- | --- |
| Peak memory while taking them, and while draining | **188 MiB**, 153 MiB |
| Disk used for each | 529 bytes |
| From a restart until it takes the next transfer | **0.19 s** |
| Drained a second, at paces of 100, 2,000 and 20,000 | 100, 2,003 and 19,918 |

An ordered outbox waits for an answer after every 4,096 transfers, so it falls short of a very high pace.

```sh
CGO_ENABLED=0 go test -tags extras ./outbox -run '^$' -bench Steady -transfers 400000 -callers 256
CGO_ENABLED=0 go test -tags extras ./outbox -run '^$' -bench Backlog -transfers 10000000 -callers 256 -timeout 30m
go test -tags extras ./outbox -run Crashes -crashes 100 -v
```

The third command kills the outbox or cuts its power 100 times under load, kills 22 leaders, and restores the log from an older backup. With and without `--ordered`, each of over 28,000 transfers ended in the log exactly once.

## The check from outside

`test/outbox` was written from the manual, before its author had read the package. It runs the real daemon, built with a `time.Now` that a file can shift, on a small disk of its own and behind a proxy that lies, stalls and drops headers. Release 0.2.0 failed all four seeds that it was given, by starting without its store or not noticing an old copy. In this store's files it found no fault. What the checks from outside found lies where IDs are forgotten:

- **A paced outbox did not send its oldest first.** The drill of `test/blackbox` ended with 289 of 179,641 transfers `too_old` and not in the log. The sixteen calls took turns at the pace, a kill put them all in doubt, and the log then forgot a later ID. Calls now wait in the order of their IDs. In simulated time the most that one transfer overtook fell from 2,133 to 256, which is the opening burst. The order is not every gateway's default, because a long call would then hold back a short one. What is in flight at a kill can still become `too_old`.
- **`too_old` is final only within its epoch.** A proxy held a request while the outbox timed out, was told that the ID had never committed and never would, and renewed it. A restore then undid the trim, the request arrived, and both IDs committed. Writes now name their epoch, and a later one refuses them. Runs aimed at this doubled transfers in 14 of 24 seeds before, and in none after. Never renewing a transfer that was in doubt would also have done, but would strand transfers after an ordinary kill. Older validators refuse unknown fields of JSON, so the epoch first travelled in a header alone. Behind a proxy that dropped `Weir-*` headers, both clients then committed a write in an epoch that it was not meant for. It now travels in the query too, which older validators ignore on writes, and over gRPC in the message. The test's proxy holds requests across a restore whether or not it drops headers.
- **A restore sent `too_old` transfers again,** although the merchant may by then have put them under new references. They now stay `too_old` unless the restored log holds them.
- **A store that had lost changes forgot which IDs it had renewed,** and paid those again under their first IDs once its notice was deleted. It now asks the log for each renewed ID first. An old copy whose later IDs were all renewed is still not noticed.
- **A trim can hide a salvage's disorder.** The outbox learns that a later transfer survived only by sending it again. If the log has forgotten it by then, it becomes `too_old`, and `out_of_order` stays empty.

Over a line of 2 Mbit/s, the daemon's payloads in base64 filled 57% to 100% of seconds 10 to 30. That is one run each of transfers from 250 bytes to 200 KiB, ordered and not, and up to 32 KiB also behind a proxy's limit of 64 KiB.
