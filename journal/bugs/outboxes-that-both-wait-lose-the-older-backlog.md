# If both of a gateway's outboxes had a backlog, a trim made the older one `too_old`

Found by a black-box test by a model that had not written the code.

## How it showed

One outbox was held up, and the other paid a few later transfers before it was held up too. Those were trimmed, and the first transfer ended `too_old`.

## Cause

Outboxes whose waits were close counted as abreast, and were not spared. That is harmless only while both move.

## Fix

**Replaced** by [a least time for which IDs are remembered](../the-horizon-guesses-nothing.md), which `TestOnlyALabForgetsAnIDWithinADay` tests. The code and tests below are gone.

At the horizon, any backlog beside another outbox is spared. A tombstone that is made ahead still spares only those that lag, and is made again if it turns out to pass any other.

## Test

`TestOnlyARecentBacklogBesideAnotherOutboxIsSpared`. The script is `test/known/fixed/outboxes-that-both-wait-lose-the-older-backlog.py`.

## What else was weighed or tried

Sparing all of them ahead, or with a margin, could keep every ID in a rush. So an outbox that keeps abreast is spared from when its oldest transfer was accepted, not created.

## Cost

In a rush with several outboxes for a gateway, a tombstone is read before it is used, and more are made again from the log. That was not measured.
