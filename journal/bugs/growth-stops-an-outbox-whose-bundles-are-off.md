# After a growth, an outbox stopped for a transfer that it had long paid

A model that had not written the code found it. No release had it.

## How it showed

An outbox had paid a transfer with legs. Its records were trimmed, bundles were turned off, and the cluster grew. The outbox then sent nothing until bundles were allowed again.

## Cause

After a growth the outbox looks its answers up. It compares a trimmed record by writing it again, and that write needed a bundle. The error ended the whole recovery.

## Fix

If that write cannot be sent, for want of bundles or through a proxy, the ID at the same position bears the answer out. That is already so for a transfer whose payload has expired. A waiting transfer is still never called paid without a comparison.

## Test

`TestAGrowthNeedsNoBundleToConfirmTrimmedLegs` failed without it.
