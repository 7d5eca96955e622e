# A sole voter on a snapshot of its disk forks the log

**Found** as a known gap, and shown by a black-box test by a model that had not written the code. One form is fixed, and the other has no fix.

**How it showed.** A validator went back to a snapshot from when it held the only vote, and started while the others were out of reach. It answered 404 for an acknowledged write, and acknowledged a revocation that was then lost. If it had been the whole cluster, it acknowledged writes too.

**Cause.** A sole voter is its own majority, and waits only 300 ms for a peer's warning.

**Fix.** After a restore or a recovery, the folder lists the other members. While it is the only voter among them, the validator now serves no linearizable read, and takes no command but a change of members. It already took no writes. Commands that take rights away were later let through again (`no-revocation-before-writes-resume`), so such a snapshot can still lose a revocation.

**Why the other form has no fix.** A snapshot of a cluster of one holds exactly the bytes of a cluster of one that is restarting, and names no peer to ask. Whatever it does on the one, it does on the other, and a cluster of one must be able to restart. A longer wait would cover distance, but not a cut. The manual says not to grow a cluster from one validator.

**Cost.** Straight after a restore, reads need a `min_position` until a second validator has joined, or the missing ones have been removed. Before, all reads worked at once. The same argument shows that this promise and linearizable reads could not both hold.

**Test.** `TestARecoveredValidatorVouchesForNothingWhileItIsAlone` fails without the refusals. The first script passes with `--restored`, whether or not the others are in reach.

**A second look.** The argument needs only that the two starts have the same inputs, so each other input was weighed.

- A mark outside the data folder, such as beside the configuration, would catch a snapshot of that folder alone. A snapshot of the machine takes the mark back too, and the configuration is often read-only.
- The clock cannot tell an old snapshot from a long stop.
- The other members dial the validator, and that is how it is warned today. They cannot while they are cut off.
- Refusing to grow a cluster of one would remove the case, and with it a documented ability. Clusters that have already grown would still have their old snapshots.

So the argument stands for peers that are cut off. It did not cover peers that are only far away, and [that form is fixed](snapshot-outruns-a-far-peers-warning.md).
