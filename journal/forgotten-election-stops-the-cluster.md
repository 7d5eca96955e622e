# A snapshot that forgot only an election can stop the cluster

**Found by:** A black-box test by a model that had not written the code. It is open.

**How it showed:** Two of three validators elected a leader, took no write and were killed. One went back to a snapshot, and committed with the third. When the other returned with the higher term, the log forked in 7 runs of 7. In 3 of those nothing committed for the 9 to 19 s that were watched, and in the one tried a restart did not help. No lookup denied an acknowledged write.

**Cause:** The returning voter's empty entry has the higher term, so it wins with a log that is shorter than the others' commit. [The leap of the term](fork-in-one-term-goes-unseen.md) makes that so half of the time. Before it, the same took two forgotten elections.

**What failed:** Refusing a vote to a log that ends before the voter's commit passed 3 runs of 5. In the other two a validator stayed `joining`, and nothing committed.

**Why the leap stays:** Without it, validators served different records at one position and reported no fork. A wrong answer is worse than a stop.

**Test:** `forgotten-election-stops-the-cluster`, which is expected to fail.
