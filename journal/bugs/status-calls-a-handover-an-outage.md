# `weir status` called a change of leader an outage

Found when the manual's own example failed once under the race detector, and traced by a model that had not written the code.

## How it showed

We moved the lead 25 times on three validators, and ran `weir status` without a break. In 6 runs of 274 it said `NOT TAKING WRITES`, and exited with 3. A handover holds writes for the successor, so that could alarm an operator, or stop a script, for nothing.

## Cause

The command looked once. For a moment the leader gives no credit, and then no validator has a session.

## Fix

It looks again for up to 3 s, which is the time in which commits resume. It does so only while the leader is handing over, or a majority is there to elect one. Every other outage is reported at once, and an election that does not end is reported 3 s later.

Letting the manual's test accept the code 3 would have left users' scripts to fail. We first waited only while no validator had a session, and 14 runs of 310 still failed, since most met the handover itself. With both, none of 710 failed in 50 moves.

No other command judges whether the cluster takes writes in this way. The HTTP status still tells of each moment as it is.

## Test

`TestTheStatusOutlastsAChangeOfLeaderAndHidesNoOutage` and `TestTheStatusWaitsForAHandoverAndNotForSpace`.
