# A revoked gateway that repeated one write held all the credit

Found by a black-box test by a model that had not written the code.

## How it showed

A revoked gateway sent requests of 256 copies of one write. Another gateway, with 20 writes a second on idle disks, got as little as 36% in.

## Cause

The copies waited behind the first with their credit, and left at one for each Raft entry. It is the unbounded list of [repeats of one ID](repeats-of-one-id-pin-the-backlog.md).

## Fix

At most four attempts wait behind the holder of an ID, and the rest are refused at once.

## Test

`TestARevokedGatewaysRepeatsHoldNoCreditForLong`, in the sequencer. Without the fix, all 256 copies held credit.

## What else was weighed

The ingress cannot refuse a retired key by itself, since a retry of a write that committed must still get its position.

## Cost

The further copies get `lookups_busy` in place of `retired_key`.
