# A forced recovery dropped intact records unasked

It was found by a black-box test by a model that had not written the code.

## How it showed

With one bad bit in a state frame, a recovery kept 4 of the 100 records that its validator had just served. With a bad header it dropped every later file, and with files set aside it kept nothing, all without `--drop-from-damage`.

## Cause

The recovery read the newest file from its start, while a validator starts from a waypoint. It demanded the flag only for a damaged entry.

## Fix

If the whole reading finds a loss, the recovery reads the folder as its validator would, and closes the file, so that its footer stands in for the bad frame. If the log still ends at damage, or a file that was set aside has later entries, it demands the flag.

## Test

`TestARecoveryKeepsWhatItsValidatorCouldRead` and `TestARecoveryDropsNothingUnasked`, which failed before the fix.

## What was tried

Making every read-only opening start from a waypoint would have hidden the damage from `weir verify`.

## Cost

A folder with any sign of loss now needs the flag, even if it has lost nothing.
