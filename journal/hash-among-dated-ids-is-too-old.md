# A raw hash among dated IDs can be called too old

**Found** by a black-box test by a model that had not written the code, as what is left of [an earlier bug](hash-ids-get-too-old.md). It is open, and has no fix.

**How it shows.** A gateway has had real UUIDv7s forgotten, and then writes under raw hashes. One in 10,000 reads as a UUIDv7 dated under its limit, and gets `too_old`.

**Why it has no fix.** Take two histories. In one, the gateway once wrote under those 16 bytes, as a UUIDv7, and the log has forgotten it. In the other it never did. The log keeps only a limit for what it forgets, so its state is the same in both, and so is the request. To commit it would double the write in the first.

**What was weighed.**

- A filter of the forgotten IDs would tell most such hashes apart. It grows with every write for ever, which is what forgetting is there to end, and `weir retention --remember-ids` already offers that trade.
- A lower bound beside each limit would spare hashes dated before the gateway's first forgotten ID. That makes the error rarer and leaves it possible. It needs a new level of the log, and cannot be known for limits that are already stored.

The answer is safe: the write has not committed, and `RenewedID` gets it in.

**A second look.** The argument stands for a hash that is dated between the gateway's first and last forgotten IDs. It does not cover one dated before the first, which a lower bound would spare, and which is the script's. That bound would have to be in every tombstone and in the log's own entries, and so needs a new level. An earlier release would drop it in a merge. It was not built, in a release that adds no level.
