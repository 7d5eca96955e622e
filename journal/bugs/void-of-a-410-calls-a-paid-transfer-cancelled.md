# The void behind a 410 makes other outboxes call a paid transfer `cancelled` (open)

Found by a black-box test by a model that had not written the code. New in 8832bf66: 0.5.0 sends no such void.

An outbox of 0.4.0 pays `sale-1`, and the log reaches level 4. A repeat at a new replica rightly gets 410, which now commits a void under the derived ID. Then:

- A replica that is still on 0.5.0 answers `PUT` with 409 `cancelled` ("a new transfer needs a new reference") and `DELETE` with 200 `cancelled`. That needs no fault: 3 of 3 runs.
- A replica of this release that starts empty in an outage of 2 s answers `GET ?wait=` with 200 `cancelled`: 5 of 15 starts.

The transfer is paid. In the control, with no such repeat, all say `too_old`.

Cause: `turnDown` (outbox/tooold.go) commits an ordinary void. 0.5.0 believes any void. In this release `askLog` (outbox/requests.go) returns a found void before `upgrade.Checked`, when `bars` is still false.

Fix: in `askLog`, believe a void only if `Checked` or the name is after `Since`. For 0.5.0, send no void for a name that an old outbox may have paid, or say in the changelog that a gateway's replicas must be upgraded together.

## Test

`test/known/bugs/void-of-a-410-calls-a-paid-transfer-cancelled.py` shows it.
