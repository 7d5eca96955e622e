# New writes with hashed IDs were rejected as too old

**Found** by a black-box test by a model that had not written the code.

**How it showed.** A gateway's IDs were the first 16 bytes of a SHA-256. After a trim and a rolling restart, one new write in 10,000 got `too_old`, for good.

**Cause.** One hash in 64 has the version and variant of a UUIDv7, and one in 160 of those a past date. Forgetting them raised the gateway's limit to nearly the present, and later ones fell under it.

## The fix

Keeping an ID is always safe, so a tombstone now forgets a gateway's IDs only on evidence that they are really dated (`ids/habit.go`). The evidence is one ID dated within a minute of its commit, or two within a day of each other. A single ID that looks like a hash, as seven hashes in eight do, overrules it for that tombstone. No format changes.

## What was tried

The first version began each tombstone with no evidence, and so kept the first two IDs of each gateway that drains an old outbox. `TestNothingGrowsThroughAHundredRetentions` caught that. A verdict that a gateway dates its IDs now carries over to the next tombstone.

It also took counters for hashes, which `TestTombstonesStillOpen` caught, and wanted three old IDs where `TestANewLogForgetsIDsWithTheirRecords` has two.

Forgetting only IDs dated near their commit would keep every ID of an old outbox for ever. A lower bound beside each limit would need a new level, and would only make the error rarer. Neither was built.

## What is left

By calculation, a hash that is its gateway's only ID in a tombstone passes for evidence once in 2×10^11 times. A gateway that has had real UUIDv7s forgotten has a limit, and nothing can tell a raw hash under it from one of those. The manual says to set the version bits there. A limit that 0.3.0 made of hashes stays, since those IDs are gone.

`hash-among-dated-ids-is-too-old` shows the mixed case. That hash is, bit for bit, a UUIDv7 that the gateway could have used and the log forgotten. To accept it would let such a write commit twice, and to know better the log would have to forget nothing. The answer is safe: the write has not committed, and `RenewedID` gets it in.

## Cost

A merge of tombstones, and the forgetting of a sealed run, read their sources twice. A gateway that mixes UUIDv7s with hashes has all of them kept, at 27 bytes each.

## Tests

`TestHashesRaiseNoLimit`, `TestOneIDOfAnOldDateRaisesNoLimit` and `TestAHashAmongDatedIDsKeepsThemAll` fail without the evidence. In the first script, all 50,000 new writes now commit.
