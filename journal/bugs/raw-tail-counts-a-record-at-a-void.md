# A void made `weir tail --raw` count a record that was still in work

Found by a black-box test by a model that had not written the code. No release has it.

## How it showed

A handler took a payment from the tail's pipe, and failed. A void came next in the log, and the payment never came again.

## Cause

The tail took any further record that had left the pipe as a sign that its reader had come back for more. With `--raw` a void prints nothing, so it had left the pipe at once.

## Fix

Only further bytes are that sign. A record with none counts together with the one before it.

## Cost

None.

## Where else it was looked for

Every other format prints a line for a void. In a file, a record counts at a sync, whatever its size.

## Test

`TestARecordThatPrintsNothingIsNoSignThatTheReaderHasComeBack`, in which six records counted without the fix.
