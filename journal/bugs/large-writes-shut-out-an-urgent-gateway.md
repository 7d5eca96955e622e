# Large writes shut out an urgent gateway

Found by a black-box test by a model that had not written the code.

## How it showed

On disks of 2 MiB/s, a flood of 250 kB writes got 34% to 40% of an urgent gateway's small writes refused, and as many of the light gateways'.

## Cause

Each ingress may pass its credit by one write. Those writes made commits so slow that they counted as overdue, and the leader then withdrew the room for light gateways.

## The fix

A commit is overdue only after the time that one typical write from each ingress takes besides, up to a second.

## What it cost

Among very large writes on slow disks, a stall is noticed up to a second later.

## Tests

`TestSmallWritesAreServedInAFloodOfWritesLargerThanTheWindow` lost 11% to 14% of the small writes without the fix, and loses none with it. The script of this name shows it on real processes.
