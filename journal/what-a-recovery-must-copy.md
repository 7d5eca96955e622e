# What a recovery must copy first

**The problem.** After a forced recovery, the first write came after 5.6 s for a log of 40 MiB, and 40 s for 400 MiB. It waits until a majority of the validators have copied the log. This entry works out what must grow with the log. Nothing in it has been built.

| Part | Must it precede a write? |
| --- | --- |
| The checkpoint | Yes, at a majority. It grows with the gateways, and not with the log. |
| The remembered IDs | Yes, at the leader, or a retry would commit twice. Any voter of the majority may have to lead next, and a follower makes its index from the records. This grows with the records whose IDs are remembered. |
| A second copy of the older records | Yes, by today's promise. An acknowledged write has its place in a log with no gaps, which survives the loss of any minority. While the history is on one disk, that disk's loss leaves the write with nothing before it, and needs another recovery, which may undo it. |
| Records that an archive or a backup holds | No. They survive without any validator. |

So the wait must grow with the part of the log that only the survivor holds. A retention already bounds that, since neither a recovery nor a restore copies trimmed records. Two savings remain.

- **Other survivors could keep what they share with the new epoch.** They would cut their logs at the last position that it kept, and take new Raft IDs. But a recovery is forced only when under a majority survive, so at least one validator of the new majority is empty, and the first write waits for that one. It saves the source's reads and link, and no more.
- **An empty validator could start at the archive's end, and fetch the earlier records afterwards.** That would bound the wait by the archive's lag and the IDs. It needs a log store that grows at its front, sealed IDs for records that no trim has reached, and readers that know of a validator's own gap. Today a log that starts after the trim point counts as damaged, and gives up its vote.
