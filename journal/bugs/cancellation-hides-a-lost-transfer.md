# A cancellation hid a lost transfer from the cluster's status

Found by a black-box test by a model that had not written the code.

## How it showed

After any `DELETE`, `weir status` said that nothing waited at an outbox that held a lost transfer.

## Cause

The gateway takes every write in flight off its report, and the outbox had not counted its voids.

## Fix

A void counts while its call is open.

## Test

`TestAVoidHidesNoLostTransferFromTheCluster`. The script is `test/known/fixed/cancellation-hides-a-lost-transfer.py`.

## What else was weighed or tried

Counting `cancelling` rows would miss the voids that have no row yet.

## Cost

A void that is being refused shows as waiting.
