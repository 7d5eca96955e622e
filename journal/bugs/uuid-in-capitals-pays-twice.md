# One UUID was paid twice if a database changed its case

Found by a black-box test by a model that had not written the code.

## How it showed

A sale was put under a UUID in capitals, and repeated in small letters, as PostgreSQL gives it back. One outbox paid both. ULIDs, hyphens, braces, padding and Unicode's normal forms do the same.

## Cause

An ID hashes the reference's very text.

## Fix

A gateway has one spelling, and the outbox, both clients and `weir write --job` refuse the others. No ID has changed. A `GET` or a `DELETE` is refused too, since it would call a paid transfer unknown or cancelled. A name that the outbox or the log holds is answered in any spelling.

## Why not every spelling can just work

An outbox of 0.6.0 pays a reference under the ID of its text, and may run beside a new one. So a new one must use that ID too, or a caller with one spelling is paid twice. Two spellings then have two IDs. Outboxes that hold them through an outage share nothing else, so at most one spelling can be taken, and all of a gateway's outboxes must know which.

| Option, all but the last on paper | Against it |
| --- | --- |
| Hash the usual spelling, from some date on | An old outbox that runs past that date pays again. |
| Treat the spellings as one within a folder | A replica or an empty folder pays again. |
| Let each folder keep to the first spelling that it sees | After a lost folder, the first that it sees are the respelled repeats. |
| Ask the log for the other spellings before sending | It takes seven lookups for each transfer, and two outboxes can race. |
| Register the first spelling in the log | It is sound, and needs no setting. But an empty folder could take no UUID in an outage, and one trial with `curl` would fix the spelling. |
| **Take the usual spelling, or the one that is declared** | A gateway with another must say so. |

At first each outbox had its own setting, and a replica that lacked it still paid twice. The spelling is now [declared in the log](../one-spelling-for-a-gateway.md).

## Test

`TestNoOutboxTakesASecondSpellingOfAReference`, `TestEveryOutboxTakesTheGatewaysSpelling`, `TestEverySpellingTakesOneFormOfAReference` and the script.
