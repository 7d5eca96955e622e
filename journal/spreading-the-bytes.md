# Spreading the bytes

Replaced by [a tree of regions](a-tree-of-regions.md), and then by [bodies from their origins](bodies-from-their-origins.md).

**Problem.** A Raft leader sends every record to every follower. On nine separate virtual machines that stopped at about 390,000 writes a second,
with the leader sending 1,013 MB/s and each follower 12 MB/s. The disks could take 270 MB/s. We had guessed 290,000, from one machine sending to three.

Both ways round it sit between Raft and the links. They take entries out of an append and put them back before Raft sees it, so Raft is unchanged,
and a follower acknowledges only what is whole on its own disk.

| | Rotating relay (kept) | Each ingress sends to all |
| --- | --- | --- |
| How | The leader gives an entry to one follower, which passes it on. Appends only name it. | An ingress sends each batch to every validator. Appends say how to join the batches. |
| Extra hop | One | None |
| Offered 620,000 a second: p99 of a typical second | 51 to 80 ms | 50 to 96 ms |
| Offered 900,000: goodput | 730,000 and 747,000 | 813,000 for a second, then 190,000 to 590,000 |
| Offered 850,000, earlier, with both unfinished | 686,000, p99 139 ms | 650,000, p99 115 ms |
| A follower killed at 620,000: the worst goodput and p99 of a second, in the next three | 590,000, 102 ms | 579,000, 180 ms |
| The leader's memory | 440 MiB | 720 MiB |
| All writes enter by one validator | No change | Its link is the limit, as the leader's was (not run) |
| Lines, without tests or generated code | 460, in its package | 478, and 50 more in the sequencer, replica and node |

These are single runs of 16 to 20 s, on hosts that took up to 1.3 of a machine's 8 cores for others. Below the peak the two cannot be told apart.
The second design's fall in overload is probably its simpler fallback, since the relay had the same trouble until it was mended, below.
We kept the relay because it knows nothing of batches, and does not depend on how gateways spread their writes.
The other is commit `d4a2c54`, and `59587dc` removes it.

A fixed tree or chain was not built. It has more hops, and its inner followers send two copies where a rotating relay sends seven eighths of one.

## What went wrong

Every follower waits for every relay. So the cluster no longer runs at the pace of its majority, but of its slowest relay. Most of the work went into that.

| Step | Result |
| --- | --- |
| Ask the leader after 100 ms, and then avoid that relay for 5 s | 700,000 a second held, but one stalled loop stalled all. |
| Ask after 10 ms | 12,572 requests in 40 s, and goodput fell to 450,000 to 490,000. The resends filled the leader's link, which made the next relays late. |
| Ask after 40 ms, and send whole copies to a follower whose relay failed it | In overload the leader slid back to sending everything for a second or two, and the window collapsed: 380,000. |
| Never send whole copies for that. Keep half the relays in use, and double the patience while requests continue | 620,000 at any overload, with 273 requests. |
| Pass over followers that took no part in the last commit | 740,000, and the median wait at 620,000 fell from about 50 ms to 35. A dead or starved relay drops out within one commit. |

## Choices

- **When.** Relaying starts once it would spare the leader 128 MiB/s, about a gigabit link, and stops at half that. On nine validators that is 77,000 writes a second,
  and on three 540,000. A month-end on 11 MiB/s disks spares 77 MiB/s, so never starts it.
- **Names, not hashes.** A term and an index name one entry for good, so a follower needs nothing more to trust a relayed entry.
- **A new kind of message.** An outline is not an append with empty entries, which a release that did not know of relays would store.
- **Shelves.** The leader remembers 64 MiB of relayed entries, and a follower holds up to 80 MiB until Raft asks for them. Raft stops sending to a follower with 16 MiB in flight,
  so without them each stall of a disk would cost the leader's link a whole copy.
- **Giving up.** A follower that gets an entry from nobody within an election timeout drops what waits. To Raft that is lost messages.

Most runs of the simulation set the threshold so low that they relay.
