# An outbox's status counted names that got 410 as cancelled

Found by `TestAnOutboxThatIsUpgradedFirstAndUnderLoadLosesAndDoublesNothing`, which once counted 20 cancelled transfers against 8.

## How it showed

Each of its 12 tills had one sale turned down at once, as the outbox then did below level 4. At level 4 any name that is too old did the same.

## Cause

Such a name's row is stored as cancelled, so that its void is kept for a restore, and the status counted the stored states.

## Fix

The catalog counts those rows, and the status leaves them out.

## Test

`TestANameThatIsTurnedDownDoesNotCountAsCancelled`.

## Cost

The catalog has a new optional field.
