# After a trim, `later_from` could name a write from before the position asked

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A gateway committed a higher ID and then a lower one. Once both were forgotten, a search from the second position named the first, marked `trimmed`. Once, after a rejoin, the position that it gave was too low.

**Cause:** A tombstone keeps a gateway's highest ID with no position, and the search passed that off as the first later ID, at the tombstone's end. A validator that rejoins copies a tombstone only as far as its own log begins, so even that end could be too low. Among remembered IDs, the search took the lowest later one for the first.

**What cannot be done:** To name the first later ID from any position takes a record of every write for ever, where a retention promises that nothing grows with age. `not_found` would be false, and [an old copy would pay twice](old-copy-after-trim-pays-twice.md).

**Fix:** A search about a UUIDv7 is now exact, or answers 410 `trimmed` with the start of the log. It compares the remembered IDs by position, and gives no ID or position for a forgotten one.

An outbox needs less: any later ID shows that it may be an old copy, and the ID's tag shows whose it is. It already asked with an ID that is no UUIDv7, except about the IDs of release 0.2.0, which now have such a form too. Those forms keep the former answer. Its position is only where to go on, so a notice no longer quotes it.

**Test:** `TestASearchAmongForgottenIDsSaysThatItCannotTell`, on real processes, and `TestASearchOfTrimmedPositionsGivesTheFirstLaterIDOrSaysThatItCannotTell` failed without it. The first case now gets 410. We did not reproduce the rejoin.

**Cost:** A search among remembered IDs reads up to a million of them, and past that says that it cannot tell. An outbox of 0.3.0 that gets the 410 at its start takes transfers, and sends none until it is upgraded. We saw that with a new folder and with a shared name, and not with a gateway's only outbox. Before, it went on, though the other writer's ID might have hidden its own.

## Why it needs no test

`later_from` now serves only an outbox's upgrade. For trimmed records it answers `trimmed`, and never gives an ID or its position (`reader/oldids.go`).
