# An entry that was NeverLate was paid after a restore

Found by a black-box test by a model that had not written the code.

## How it showed

A Go gateway heard `expired` for a payment. After a restore, the program started again and repeated it with `Entry.NeverLate`. It was sent, and paid.

## Cause

A restored log takes overdue payments, since it may have undone them, so only the client can hold one back. It did that only in `Write` and for the first entry of an ordered request, and only once it had heard of the deadline. A new client hears of that from a `late`, which a restored log never says of so old an ID. An outbox asks before it sends.

## Options

| Option | Verdict |
| --- | --- |
| Send the flag with each write, and let the leader judge | It needs a new field on every interface and in the signed bytes, for a case that only follows a restore. Not built. |
| **Ask for the deadline once in each later epoch, and hold such entries back in every kind of call** | Chosen. `client/neverlate.go` has the one rule. |

## Cost

The first call with such an entry in an epoch after the first waits for one check-in, unless the program has made one. TypeScript's client has no such field.

## Test

`TestNoCallSendsAnOverdueEntryThatIsNeverLate` fails for all five kinds of call without the fix.
