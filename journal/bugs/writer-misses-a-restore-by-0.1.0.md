# A writer with no epoch was not told of a restore by release 0.1.0

Found by reading the code.

## Cause

Both clients took an empty list of recoveries to mean that the log had had none. Release 0.1.0 raised the epoch and listed nothing.

## Fix

They go by the epoch. The conformance case "a writer with no epoch hears of any recovery" now also hides the list, and fails without the fix.

## Cost

None.
