# One place decides which disks count

**The problem.** The rule was spread over the node and the consensus package, and `test/model` searched a copy of it. With one more reboot than had been tried, the model found two leaders in one term, and nobody knew whether the product shared the fault.

## Two pure functions

`voting.Allows` says what one validator may do on its disk, and `voting.Decide` which election a candidate may hold. The node only gathers facts for them. The election, the status and `weir vouch` each had a chain of the same tests, and now read one verdict. The model calls both, and leaves a clause out by giving them false facts.

A simpler rule was weighed: wait for every configured peer and member. It would delete about 100 lines, but a power cut would then need an operator wherever a replica is down or a removed name is still listed.

## The violation

The model left any old disk off a roll, which the product does only in two cases. So its trace cannot happen as it stands. But each case gives the same result: the voter keeps its proof, misses the entry that voids a former host's marker, and later elects that host.

**A voter that cannot read its log back.** The simulation showed a term that was won twice, although that voter was whole again before the other disk went back.

| Option | Why not |
| --- | --- |
| Wait for it | Only a leader can help it, so one bad folder and a power cut would need an operator. |
| It gives up its Raft ID | Two voters that wait for a third's good copy would then need a forced recovery. |
| It takes a new start when it is stuck, or mended | A candidate may act on an older pulse. It also loses its proof where there was no election. |
| **It is on the roll, and votes with no regard to logs** | Chosen. That vote costs its proof, as any other does. |

Our first form of this was wrong, and the model showed it in 21 s. A voter that was whole when the roll was called got stuck, and voted for a log that lacked a write. So a request now says that the candidate has counted that voter as lost, and a stuck voter answers no other. A stuck voter of release 0.6.0 answers none, and is left off as before.

**A voter whose name has run on an empty folder elsewhere.** Its first folder may come back with its marker. If a second voter then returns to a former host, the two hold the same bytes and markers as after a plain restart of two voters, which must go on unaided. The only other choice is never to do without an emptied voter, and then one lost disk and a power cut would need an operator. There is a third, which was [found later](bugs/voter-that-missed-a-roll-votes-for-a-former-host.md): to wait only if another folder has just changed hosts.

## Searches

Getting stuck and being replaced each use up one reboot. These ended with no violation:

| Members | Terms | Entries | Reboots | States, in millions |
| --- | --- | --- | --- | --- |
| `abc`, with `-former-hosts` | 2 | 3 | 3 | 7.2 |
| `abc`, with `-former-hosts` | 2 | 3 | 4 | 41.8 |
| `abc`, with `-former-hosts` | 3 | 3 | 2 | 13.6 |
| `abc`, with `-former-hosts` | 3 | 3 | 3 | 106.1 |
| `abc`, with `-snapshots` | 3 | 3 | 1 | 1.0 |
| `abcde` | 2 | 2 | 2 | 17.5 |
| `abcd,abc` | 2 | 3 | 1 | 7.3 |
| `abc,abcd` | 2 | 3 | 2 | 67.9 |

The model does not cover absentees, epochs or a sole voter's lease. The simulation and the node's tests have those. Nor does it cover how followers learn of commits, where one of 1,500 new seeds found [another bug](bugs/former-host-commits-an-overridden-entry.md). With that fixed, seeds 701,400 to 704,399 of `TestSeeds` passed.

## Three suspicions

- **`trust_own_disk` made any cluster unsafe,** as a test has always shown. It is now refused unless every address is on loopback, which leaves `weir dev` as it was. `weir vouch --newest` went with the support for upgrades from 0.4.0.
- **A forked validator could keep its sealed IDs.** [It could](bugs/forked-folder-with-no-checkpoint-keeps-its-ids.md), and needed only to lose its checkpoint.
- **An empty validator accepts a removed `founder` token.** It does, since nothing tells it of the removal, and a new cluster needs that token. On real processes it was refused records, lookups and consumers, and got only the status that anybody gets. Every other route that needs a token first needs a log, but for the lab's and the founding, and that needs every peer to be empty too. So this is no bug.
