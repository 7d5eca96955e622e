# A move onto a removed validator's host stopped every renewal

Found by a black-box test by a model that had not written the code.

## How it showed

In a folder of 0.5.0, `weir certs renew` and `weir init --remove` both said that the ports were taken.

## Cause

[An earlier fix](certificates-go-to-former-hosts.md) read the moves before it checked the members against each other, and that folder had never learnt of the removal.

## Fix

Opening the folder checks each member alone. Only adding one checks the ports.

## Test

The script is `test/known/fixed/move-onto-a-removed-host-stops-every-renewal.py`.

## Cost

None.
