# How the Go client paces and batches

## Problem

A hint paces a whole gateway, but a library sees only calls, and must not hide a queue. A gateway with a large outbox must neither dump it nor crawl.

## Choices

**The caller owns each write.** An `Entry` holds the ID, the payload and what all its attempts add up to. The alternative, a map of doubtful IDs inside the client, has no bound and is lost in a crash anyway.

**"Nothing waiting" is 250 ms with no write held back.** The client cannot see the outbox. Ending the pace when the last call returns would free a caller that sends one write after another after every write, and so leave it with a time and no pace. Ending it only when no call is active would pace a busy, light gateway for ever. Both were rejected by reasoning, not measured.

**A tail leaves a validator that sends no record for 10 s,** whatever its keep-alives say. One timer then covers a dead connection, a paused process and a validator that is cut off. An idle tail pays one reconnection in 10 s.

## One bulk writer on a slow disk

`weir write` of 160-byte lines with Ed25519, to three validators whose modelled disks take 2 ms a sync. Single runs on a shared 32-core machine at a load average of 30 to 55, so differences under about 15% are noise.
At 250 bytes a record the disks allow about 8,400 and 46,000 writes a second.

| Client | 40,000 lines at 2 MiB/s | 200,000 lines at 11 MiB/s |
| --- | --- | --- |
| first version: free until refused; keep 1/2, grow 1/8; 512 a request | 11.9 s | 8.4 s |
| ramp from 256 writes at the start | 9.4 s | 7.8 s |
| and keep 3/4, grow 1/32 | 7.5 s | 7.2 s |
| and 64 a request, every request to the next validator | 7.6 s | 6.2 s |
| and 64 a request, all to one validator | 6.6 s, 6.5 s | 6.3 s, 6.2 s |
| **chosen:** keep 3/4, grow 1/16; 64 a request, full ones to the next validator | 7.4 s, 8.5 s | 6.9 s, 6.6 s |

The wrong guess was that a first burst is harmless because refusals are cheap. Some 8,000 refused writes each took a place in the validator's queue of return times, which gave the longest pause, 2 s. In the first 5 s at 2 MiB/s, 512 writes committed.

Staying with one validator is best when credit is the limit, and loses when signature checks are. On nine validators with bare disks and 4 threads each, 400,000 lines took 9.3 s through one and 6.1 s spread over all (at 512 a request).
Growth of 1/16 was chosen over 1/32 because it halves the round trips that a ramp takes, which matters far from the cluster; that was not measured.

A lone bulk writer still gets only about 60 to 65% of the disk's limit, because each refusal stops all of it for up to a round of the window. Many gateways fill each other's pauses.

## Reading

A million records took 7.7 s with `encoding/json` and one page at a time. With `segmentio/encoding` and six stretches fetched ahead they took 1.8 s, and 0.9 s over gRPC, on the same machine.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A client paces itself like this:

- With no hint, pause for between half the backoff and all of it. That starts at 50 ms, doubles up to 800 ms, and starts again after a commit.
- After a pause, leave 1/`pace` seconds between writes. No pace is under 0.1, and a lower one from an earlier release counts as that. A pace is for writes as large as the one that was answered. A `committed`, `refused`, `conflict` or `too_old` answer with no `pace` lifts this limit, as does having nothing to send.
- After `unknown`, a 503, a failed connection or the `scope` `validator`, move to another endpoint. After `slow`, prefer one that is as near. Otherwise stay.
