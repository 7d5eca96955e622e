# A validator's restart made a reported backlog `too_old`

Found by a black-box test by a model that had not written the code.

## How it showed

With `--remember-ids 0` and a retention, a follower was restarted while a transfer waited at one outbox. It then answered 410 for that ID, and the transfer ended `too_old`.

## Cause

A validator that had just started knew of no backlog yet, and took that to mean that there was none. It put its staged tombstones to use as soon as it heard of the horizon.

## Fix

**Replaced** by [a least time for which IDs are remembered](../the-horizon-guesses-nothing.md), which `TestOnlyALabForgetsAnIDWithinADay` tests. The code and tests below are gone.

The index forgets nothing more until a summary has run over a table that has copied the other voters' reports and recalled its own (`Plan.AwaitsBacklogs`).

## Test

`TestNoIDIsForgottenUntilTheBacklogsAreKnown` and `TestATableThatHasJustStartedDoesNotKnowTheBacklogs`. The script is `test/known/fixed/restart-makes-a-reported-backlog-too-old.py`.

## What else was weighed or tried

Holding back the plan's horizon would keep a validator that is far behind from asking a peer for tombstones.

## Cost

A trim in those first seconds seals whole IDs from the log, which are forgotten later. A disk that is short of space does not wait.
