# A raw hash among dated IDs can be called too old

**Found** by a black-box test by a model that had not written the code, as what is left of [an earlier bug](hash-ids-get-too-old.md). It was ended by [refusing raw hashes](../voids-and-derived-ids-in-the-log.md).

**How it shows.** A gateway has had real UUIDv7s forgotten, and then writes under raw hashes. One in 10,000 reads as a UUIDv7 dated under its limit, and gets `too_old`.

**Why no fix is whole.** Take two histories. In one, the gateway once wrote under those 16 bytes, as a UUIDv7, and the log has forgotten it. In the other it never did. The log keeps only a limit for what it forgets, so its state is the same in both, and so is the request. To commit it would double the write in the first.

**What was weighed.**

- A filter of the forgotten IDs would tell most such hashes apart. It grows with every write for ever, which is what forgetting is there to end, and `weir retention --remember-ids` already offers that trade.
- A lower bound beside each limit would spare hashes dated before the gateway's first forgotten ID. That makes the error rarer and leaves it possible. It needs a new level of the log, and cannot be known for limits that are already stored.

The answer is safe: the write has not committed, and `RenewedID` gets it in.

**A second look.** The argument stands for a hash that is dated between the gateway's first and last forgotten IDs. It does not cover one dated before the first, which a lower bound would spare, and which is the script's. That bound would have to be in every tombstone and in the log's own entries, and so needs a new level. An earlier release would drop it in a merge. It was not built, in a release that adds no level.

**The attempt that failed.** A fixed lower bound needs nothing stored. In a trial build, an ID dated before 2021 was never forgotten and never too old, which spares nine such hashes in ten. The script passed. Then release 0.3.0 took 700 writes from a gateway whose clock said 2000, trimmed them and forgot their IDs. After an upgrade to the trial build, a retry of the write at position 1 committed again, at 701.

**Why only a new level could narrow it.** To spare any ID under a limit, a validator must know that nobody has forgotten that ID. At level 3, a member on 0.3.0 may forget any ID under the limit at any time, and hands its tombstones to the others. Only a level keeps that release out. Even then, a limit from before the level has no lower bound, and a hash dated between a gateway's forgotten IDs stays too old.

## Its test today

`TestARawHashIsRefusedUnlessTheLogHoldsIt` demands the refusal.
