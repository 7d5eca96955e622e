# Two bugs of an outbox whose validators run another release

**Found by:** Two black-box tests by models that had not written the code. The first is fixed in part, and the second is open. Both end with the upgrade.

## A snapshot pays twice while the validators run 0.3.0

It showed in 6 of 42 random rounds, against none of 518 with validators of 0.4.0.

**Cause:** A validator of 0.3.0 searches only the records that it holds, so it answers `not_found` to `later_from` once the later IDs are trimmed. The repeat of a later transfer then gets a new ID. A transfer that waited in the snapshot is found too old, and is renewed.

**What is fixed:** If such a validator has answered the search, the outbox also looks up its first unsent transfer, and the lowest ID that it could have given next. `too_old` for either shows that the log has forgotten a later ID, and the outbox writes `OUTDATED`. A gateway's only outbox that has sent in order has no such ID, and goes on. `TestASnapshotPaysNothingTwiceThatTheLastReleaseHasForgotten` runs the real 0.3.0. Both of its snapshots paid twice without the fix, and the case that first showed the bug now passes.

**Cost:** Up to four lookups at a start, and none with validators of 0.4.0. With those of 0.3.0, an outbox also writes `OUTDATED` if the forgotten ID is another writer's, or its own and above a transfer that is `lost` or was passed over.

**What that costs, and is open:** Black-box tests by models that had not written the code showed two stalls. A `lost` transfer can hold every start (`lost-transfer-holds-every-start`). Passing over those transfers was tried and undone, since a snapshot then paid one twice, in three runs of three. The Go test's last case fails if they are passed over. And a notice that is deleted while the outbox is stopped comes back, since each start asks the same question (`deleted-notice-comes-back-on-0.3.0`). No code was tried for that.

**What is open:** The lookup shows nothing in two cases, and we saw the double in both with the fix in place. `snapshot-pays-twice-on-0.3.0` shows the first, and with `--remembered` the second.

- A validator that has not restarted since the trim can rule out, from memory, an ID that it has never seen. It then says `not_found`.
- A log that remembers trimmed IDs never says `too_old`.

A gateway's key can then learn of the later transfer only by naming its ID, which has a random part. Every other answer is the one that a quiet outbox gets, whose last transfer has been trimmed too. So the only complete rule is to hold every outbox that has no transfer left in the log, which includes each new one. We did not take it, since ordinary outboxes would stop. In the midst of an upgrade the lookups are also left out if a validator of 0.4.0 ends the search.

## An outbox of 0.3.0 stops sending after the validators are upgraded

`later_from` now answers 410 `trimmed` where it cannot name the first later ID. An outbox of 0.3.0 that meets that answer at its start asks again for ever. It goes on taking transfers, and loses none. `old-outbox-stalls-after-a-trim` shows it.

Such an outbox goes on only after `not_found`, another writer's record, or an error that makes it skip its whole check. We tried the last two on real processes. Each ended the stall, and each let a snapshot of that outbox pay twice, which it does not do now.

- **The old, inexact answer,** for the IDs that such an outbox asks with. Those are ordinary UUIDv7s, so other callers get wrong answers again. And if the log names another writer's forgotten ID, the outbox passes over its own beneath that. A snapshot paid twice after one `weir write` under its name.
- **`upgrade_needed` in place of `trimmed`.** That is no wrong answer, but the outbox then sends without any check. A snapshot paid twice with and without another writer.

`not_found` is the answer of 0.3.0, and so the bug above. Where a validator has restarted since the forgotten IDs committed, as an upgrade makes it, it keeps only their highest. The newest folder and an old copy then ask the same question of the same data, so no answer can free one and hold the other. An outbox of 0.4.0 stops there too, with a notice that a person can delete. We kept the wait, which loses nothing. The changelog has the step.

## Why it needs no test

Both bugs need an outbox of 0.3.0 or 0.4.0, whose IDs are random. This release's outbox derives them from the transfer's name, and its validators refuse the old search with `upgrade_needed`.
