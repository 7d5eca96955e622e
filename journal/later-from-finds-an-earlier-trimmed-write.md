# After a trim, `later_from` can name a write from before the position asked

**Found by:** A black-box test by a model that had not written the code. **It is open.**

**How it shows:** A gateway commits a higher ID and then a lower one. Once both are forgotten, a search from the second position names the first, marked `trimmed`. Release 0.3.0 said `not_found`, as it did for every trimmed write, and so missed those that it should have found.

**Cause:** A tombstone keeps a gateway's highest ID with no position, so the log is the same whichever came first.

**Why no fix exists:** To name the first later ID from any position, a validator must be able to give the position of each ID of a gateway whose IDs rise: ask about its forerunner. That is a record for every write, for ever, where a retention promises that nothing grows with age. The position of the highest alone would settle the script's case, but not one in which a third ID lies between the two.

So the validator cannot tell, and has three things that it could say.

- `not_found` is false whenever the higher ID came second, which is the usual order. [An old copy then pays twice](old-copy-after-trim-pays-twice.md).
- An error is true, but finds nothing either. An outbox of 0.3.0 retries any such error for ever, so one that shares its name would stop sending after a trim.
- A record marked `trimmed` names an ID that the gateway has really committed, and that is really later. Only its place is in doubt. This is what it says, and the outbox reads it so.

The position can also be too low, which was seen once. A validator that rejoins copies a peer's tombstone only as far as its own log begins, and gets the highest ID of the whole. Giving the horizon in its place would be true, but callers go on from the position, and would pass over the tombstones between.

A search that begins in the part that the log holds is exact.

**Test:** `test/known/bugs/later-from-names-an-earlier-write.py` shows it. With `--control` the order is the other, and the answer is the same.
