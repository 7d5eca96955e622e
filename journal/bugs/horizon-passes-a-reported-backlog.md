# With `--remember-ids 0`, a trim made a reported backlog `too_old`

Found by a black-box test by a model that had not written the code.

## How it showed

One outbox reported a waiting transfer while the gateway's other outbox paid later ones. Those were trimmed, and the waiting one became `too_old` within a minute of its 202.

## Cause

Forgetting an ID raised its gateway's limit, whatever the gateway had reported.

## Fix

**Replaced** by [a least time for which IDs are remembered](../the-horizon-guesses-nothing.md), which `TestOnlyALabForgetsAnIDWithinADay` tests. The code and tests below are gone.

Where one of a gateway's outboxes lags behind another, a tombstone keeps its IDs whole from 5 s before the oldest waiting transfer was accepted (`outboxes/backlogs.go`). A later merge forgets them. Each validator makes its own tombstones, so this needs no level.

## Test

`TestNoLimitPassesAGatewaysBacklog` and `TestOnlyARecentBacklogBesideAnotherOutboxIsSpared`. The script is `test/known/fixed/horizon-passes-a-reported-backlog.py`.

## What else was weighed or tried

The first version spared every gateway with several outboxes, and a minute more, so in a rush each tombstone was made twice. Holding the whole horizon would let one gateway's word fill the disks with all the others' IDs. A report does not say when its transfers were created, so one that was put later than that can still be `too_old`, as the manual says of `--remember-ids 0`.

## Cost

27 bytes for each such ID, for at least a day, and a tombstone that was made ahead may be made again. A backlog of over six hours is not spared, nor is any on a disk that is short of space.
