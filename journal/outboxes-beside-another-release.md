# Two bugs of an outbox whose validators run another release

**Found by:** Two black-box tests by models that had not written the code. Both are open, and end with the upgrade.

## A snapshot pays twice while the validators run 0.3.0

It showed in 6 of 42 random rounds, against none of 518 with validators of 0.4.0. `snapshot-pays-twice-on-0.3.0` shows it every time.

Once a validator of 0.3.0 has trimmed a later ID and restarted, it answers `not_found` to `later_from`. That is a bug of 0.3.0, and the mend is in the validator. The outbox could only refuse to send through such validators, which would stop it for the whole of an upgrade. We tried no code for that.

## An outbox of 0.3.0 stops sending after the validators are upgraded

`later_from` now answers 410 `trimmed` where it cannot name the first later ID. An outbox of 0.3.0 that meets that answer at its start asks again for ever. It goes on taking transfers, and loses none. `old-outbox-stalls-after-a-trim` shows it.

The validator could give the old, inexact answer for the IDs that such an outbox asks with. But those are ordinary UUIDv7s, the lowest among them, so other callers would get wrong answers again. The finder tried that, and the script passed with it. We kept the exact answer, since a wrong one is worse than a wait. The changelog has the step.
