# A snapshot that forgot only an election can stop the cluster

**Found by:** A black-box test by a model that had not written the code. It is open.

**How it showed:** Two of three validators elected a leader, took no write and were killed. One went back to a snapshot, and committed with the third. When the other returned with the higher term, the log forked in 7 runs of 7. In 3 of those nothing committed for the 9 to 19 s that were watched, and in the one tried a restart did not help. No lookup denied an acknowledged write.

**Cause:** The returning voter's empty entry has the higher term, so it wins with a log that is shorter than the others' commit. [The leap of the term](fork-in-one-term-goes-unseen.md) makes that so half of the time. Before it, the same took two forgotten elections.

**What failed:** Refusing a vote to a log that ends before the voter's commit passed 3 runs of 5. In the other two a validator stayed `joining`, and nothing committed.

**What failed second:** A leader that has applied an entry of its own term proves a fork to a voter whose log lacks that entry and ends in a higher term. A trial had that voter cut itself off at once, as from any fork. The other two then kept committing in 3 runs of 6, against none of 6 without it. In two runs the returning voter became the leader all the same, and in one the voter on the snapshot gave up its Raft ID, and commits stopped for 9.5 s of the 10 s that were watched. The proof also ends with that leader's term, so the next election would bring the stop back.

**What a fix needs:** Once the voter on the snapshot has given up its ID, the only majority is the other two, and each holds an entry that the other lacks. The one with the higher term would have to drop an entry that Raft may have committed, and vote for a log that Raft calls older. That changes the rule on which every election's safety rests.

**Why the leap stays:** Without it, validators served different records at one position and reported no fork. A wrong answer is worse than a stop.

**Test:** `forgotten-election-stops-the-cluster`, which is expected to fail.

## Its test today

[Proved disks](../proved-disks.md) have ended it. `TestAForgottenElectionForksNothing` plays these steps, and the snapshot commits nothing with the third voter.
