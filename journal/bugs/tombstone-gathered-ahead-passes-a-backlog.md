# A tombstone that was gathered ahead could pass a reported backlog

It was found by a model that had not written the code, which read it after a validator with a new disk had once made a backlog `too_old`. Whether this was that run's cause is not known.

## Cause

A tombstone that is made ahead spares only the backlogs that lag at that time, so it is checked against all of them before it is used. But one that was gathered before the horizon reached it, and written afterwards, was put to use with no check.

## Fix

**Replaced** by [a least time for which IDs are remembered](../the-horizon-guesses-nothing.md), which `TestOnlyALabForgetsAnIDWithinADay` tests. The code and tests below are gone.

While any backlog is known, such a tombstone is staged like the others, and so checked.

## Test

`TestNoLimitPassesAGatewaysBacklog` has a case that failed before the fix. Its case of a tombstone made ahead had made none, and now makes sure that it does.

## Cost

One more rename for such a tombstone, which is made again if it passes a backlog.
