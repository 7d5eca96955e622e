# After `weir restore --all-history`, ranges over the records that came back failed with `trimmed`

Found by a black-box test by a model that had not written the code.

## How it showed

A log was trimmed through 80, restored with `--all-history`, and trimmed through 10. A range that held positions 21 to 70 exited with 6, both by `--since` and by `--created-since`.

## Cause

The restore moved the trim point back, but left the summary of trimmed times, which still covered positions 1 to 80.

## Fix

A restore now has that summary end where the restored log begins. It takes it from the archive's own summaries, narrowed by the old one.

Reading the code showed a second way to a false `trimmed`. A trim of over 128 MiB of records that the index of times had not reached took them to be of any time, for good. They are now summarized in steps, between the other jobs, and no file is deleted before its step. A range that needs them meanwhile gets `repairing`.

## Test

`TestARestoredLogKnowsTheTimesOfJustWhatItLacks`, `TestATrimWaitsForTimesThatTakeManyStepsAndOtherJobsDoNot`, and the script of this name.

## Cost

Such a trim frees its space only as fast as its records can be read. A backup in the format of 0.4.0 that starts late keeps the old summary, and so the false error.
