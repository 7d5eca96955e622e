# A cancelled transfer was paid after a restore

Found by a black-box test by a model that had not written the code.

## How it showed

It waited in one outbox, and was cancelled at another. After a restore the first sent it at once, and nothing reported that.

## Cause

An outbox with a waiting transfer hears of an epoch at its next retry, and an idle one only at its next check.

## Fix

Transfers that were waiting hold back for four thirds of `--check-every`, at most 40 s, from when the log takes their key (`outbox/yield.go`). Voids and earlier commits go at once. A void that still loses is named in the notice `OVERTAKEN`.

## Test

`TestVoidsGoFirstAfterARestore` and `TestACancellationThatIsOvertakenIsAProblem`. The script is `test/known/fixed/cancelled-transfer-is-paid-after-a-restore.py`.

## What else was weighed or tried

No wait closes the race with an outbox that is away. A repeat that reaches another outbox after that has followed the epoch can also still win. Holding those too would stop every idle outbox's new transfers after each restore.

## Cost

A busy outbox commits no new transfer for 40 s after a restore. The catalog has an optional field, and a row a new flag.
