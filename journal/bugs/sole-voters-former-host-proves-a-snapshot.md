# A sole voter's former host proved a snapshot

It is what remained of [a bug](former-host-that-kept-its-mount-proves-a-snapshot.md) that the model which made an earlier fix found.

## How it showed

A sole voter ran on another host and took a write, while its volume stayed mounted on the first. It then started on the first, with the folder as it was at the move, and gave that position again.

## Cause

A sole voter has no witness, and the former host's memory, mount and folder are as they are after a plain restart. This report once took that for a proof that no fix exists. It overlooked that the time which has passed can differ.

## Fix

[The marker is a lease](../a-lease-for-sole-voters.md) of 30 s, and a vouch waits it out.

## Test

`TestASoleVotersFormerHostProvesNothingOnceACopyHasGoneOn` and `test/known/fixed/sole-voters-former-host-proves-a-snapshot.py`.

## Cost

A sole voter needs a vouch after a stop of over 30 s, and that takes effect 35 s after its start.
