# An outbox no longer reports that a salvage has put its transfers out of order (open)

Found by a black-box test by a model that had not written the code. It is the harm of journal/bugs/trim-hides-a-salvages-disorder, which now needs no trim.

An outbox pays 60 transfers. A salvage loses the eleventh, which the outbox sends again behind the sixtieth, as a charge might follow its refund. `problems` stays empty. Release 0.4.0 had `out_of_order` for this.

It showed in 2 of 2 runs, and not with `--control`.

Cause: c06aff3c removed the report with its tests.

Fix: in a recovery, list a problem if a row is sent again while a later row keeps its position.

## Test

`test/known/bugs/salvage-disorders-an-outbox-unreported.py` shows it.
