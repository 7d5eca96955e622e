# Order for one gateway, at speed

**Problem.** `seq 1000 | weir write` could put line 65 first, and the only cure was one write for each round trip.

## What joins one request to the next

Only the last of these was built. The others fell to a counterexample or a sum.

| Option | Why not |
| --- | --- |
| Order within a request, and one request at a time | Signing, checking and committing would take turns, and one large request overruns a validator's credit in a lump. |
| Each request names the ID before it, which must be in the log | If that ID is there by a conflict, or from an earlier unordered run, the next request passes the one before. It also costs a lookup for each request. |
| A counter for each gateway in the replicated state | A new stored format, one order for each gateway for ever, and a counter that a restore rewinds. |
| **A random sequence and an offset, known only to the leader** | Nothing is stored. Forgetting a sequence refuses its next request, which is safe. |

The leader checks all the IDs of a request at once, so random IDs cost one round of lookups and not one for each write. Writes then pass in order into the queue for the next entry. Raft commits a prefix of a term's entries, which does the rest.
A request that comes early holds no IDs, so two orders cannot wait for each other, and a gateway's next attempt never waits behind its last.

A recovery is the one event that takes back an acknowledged write, so a request can name its epoch. An answer that reveals the new epoch comes too late: the refund would have committed without its charge.

## After a failure the client starts again

It could have sent again only the gap, under the same sequence. But the held requests would have filled the pacer's window while the gap waited for a turn, and the request would have needed a third number to survive a change of leader.
Starting a new sequence wastes what was in flight. The client does not wait for those answers, since their fate follows from the first failure.

## Old validators

Release 0.1.0 rejects an unknown JSON member, but protobuf ignores an unknown field. So gRPC has a method of its own, and an ingress forwards chains only at level 2, when no old validator can lead.

## Mistakes on the way

- A flag that broke a whole sequence when one gathered write was dropped. An entry is judged again after it is packed again, so the writes before the dropped one would have been dropped too, at every retry. The sequence now keeps the offset of the break.
- The leader first forgot a sequence one second after its last write had passed, and the client kept a sequence until a failure. At a slow pace every second request would have been refused, and charged to the gateway's share.

## Does the simulation's check bite?

Each of these faults was planted alone, and 100 seeds were run.

| Planted | Seeds that failed |
| --- | ---: |
| A request does not wait for its offset | 90 |
| The ingress forwards writes that follow one that it ruled out | 24 |
| A chain goes on after a failed check | 12 |
| A chain passes a write that is still being looked up | 12 |
| Writes are proposed behind one that was dropped at the last moment | 1 |
| Credit that goes during the signature check does not cut the request | 0 |
| A duplicate after a failure is called committed | 0 |

The last three have tests of their own in the sequencer and the ingress.

## Measured

`docs/ordered.md` has the rates, taken at dd36dc5. I had expected order to cost something everywhere. On 8 cores it was usually faster. An ordered call gives its pacer only the first refusal of a setback, about 10 in a run, where an unordered one gave about 1,000. So the unordered pacing may be the cause, but I did not test that.

An unordered write pays one pointer in the leader's memory and a few comparisons. To look for a cost, c99e0a5 and its parent took turns under a flood of batches, five times on each of three 8-core machines.
The medians were 116,000 writes a second before and 122,000 after. Single runs ranged from 41,000 to 489,000, so this rules out only a large cost.

## Writes that wait get no free pass

A write that waited for an earlier request gave its credit back, so that others could keep the disks busy, and was later proposed with no check. The ingress meanwhile lent the same credit again. With one request 0.2 s late, other gateways' refusals rose from 116 to 24,198, and a 0.5 MiB/s disk took 46 s to drain. Writes whose lookup proved them new took the same way round.

| Option | Why not |
| --- | --- |
| Keep the credit while waiting | One late request would hold all the credit while the disks idle. |
| Refuse at once when the queue is full | The writes that do fit fill the queue to its limit, and other gateways are refused all the same. |
| **Wait for credit, behind the usual traffic** | Chosen, without building the others. |

Every write that is set aside now leaves by one door, `advanceReturning`. A gateway may have one window's worth waiting there, for one second. If that does not all fit, it only keeps the queue half full. An early request that does not fit the allowance is refused, where it used to keep its credit.

## Ordered against unordered

One gateway wrote 160-byte records through the Go client over HTTP, with Ed25519. The client and three validators shared one 8-core virtual machine. The figures are writes a second, one for each run, and each run had a machine of its own.

| Cluster | In any order | In order |
| --- | --- | --- |
| The machine's own disk | 22,800, 28,300, 25,700 | 34,700, 45,200, 43,800 |
| Disks of 11 MiB/s | 21,500, 26,400, 25,700 | 14,100, 38,700, 30,400 |
| Disks of 1 MiB/s | 9,900, 11,300 | 11,400, 10,100 |
| 40 ms between validators | 15,900, 14,900 | 14,900, 14,100 |

gRPC and the command line were alike. In no pair of runs was the ordered rate below 65% of the unordered one. The first two rows are well below what those disks can take.
To repeat this, run `go test -tags extras ./test/timings -run '^$' -bench Order -benchtime 1x`.
