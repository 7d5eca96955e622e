# A revoked key could test guesses at a later write's payload

Found by a black-box test by a model that had not written the code. With 300 retries it learnt the amount of a transfer whose ID it knew.

The cause, fix and tests are those of [retired-key-confirms-later-writes](retired-key-confirms-later-writes.md).

## Its test today

`TestARetiredKeyLearnsNothingOfAnyID` demands `retired_key` for a right guess, a wrong one and an unused ID alike.
