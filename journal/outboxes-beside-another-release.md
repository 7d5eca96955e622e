# Two bugs of an outbox whose validators run another release

**Found by:** Two black-box tests by models that had not written the code. Both are open, and end with the upgrade.

## A snapshot pays twice while the validators run 0.3.0

It showed in 6 of 42 random rounds, against none of 518 with validators of 0.4.0.

**Cause:** A validator of 0.3.0 searches only the records that it holds, so it answers `not_found` to `later_from` once the later IDs are trimmed. The repeat of a later transfer then gets a new ID. A transfer that waited in the snapshot is found too old, and is renewed.

**What is fixed:** If such a validator has answered the search, the outbox also looks up its first unsent transfer, and the lowest ID that it could have given next. `too_old` for either shows that the log has forgotten a later ID, and the outbox writes `OUTDATED`. A gateway's only outbox that has sent in order has no such ID, and goes on. `TestASnapshotPaysNothingTwiceThatTheLastReleaseHasForgotten` runs the real 0.3.0. Both of its snapshots paid twice without the fix, and the case that first showed the bug now passes.

**Cost:** Up to four lookups at a start, and none with validators of 0.4.0. With those of 0.3.0, an outbox also writes `OUTDATED` if the forgotten ID is another writer's, or its own and above a transfer that is `lost` or was passed over.

**What is open:** The lookup shows nothing in two cases, and we saw the double in both with the fix in place. `snapshot-pays-twice-on-0.3.0` shows the first, and with `--remembered` the second.

- A validator that has not restarted since the trim can rule out, from memory, an ID that it has never seen. It then says `not_found`.
- A log that remembers trimmed IDs never says `too_old`.

A gateway's key can then learn of the later transfer only by naming its ID, which has a random part. Every other answer is the one that a quiet outbox gets, whose last transfer has been trimmed too. So the only complete rule is to hold every outbox that has no transfer left in the log, which includes each new one. We did not take it, since ordinary outboxes would stop. In the midst of an upgrade the lookups are also left out if a validator of 0.4.0 ends the search.

## An outbox of 0.3.0 stops sending after the validators are upgraded

`later_from` now answers 410 `trimmed` where it cannot name the first later ID. An outbox of 0.3.0 that meets that answer at its start asks again for ever. It goes on taking transfers, and loses none. `old-outbox-stalls-after-a-trim` shows it.

The validator could give the old, inexact answer for the IDs that such an outbox asks with. But those are ordinary UUIDv7s, the lowest among them, so other callers would get wrong answers again. The finder tried that, and the script passed with it. We kept the exact answer, since a wrong one is worse than a wait. The changelog has the step.
