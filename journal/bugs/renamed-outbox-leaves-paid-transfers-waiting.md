# After an outbox's host was renamed, the status kept showing transfers that it had paid

Found by a black-box test by a model that had not written the code.

## How it showed

An outbox reported five waiting transfers, and was stopped. It started on the same folder under another host name, and paid them. The status went on saying that five waited.

## Cause

An outbox's source follows from its host's name, so that copies differ. The folder did not remember its last source, so it could not withdraw that report.

## Fix

The folder notes the time of each report in the file `reported`. Under a new source it first reports what it holds, and then withdraws the old source's reports up to that time. The validators keep the withdrawn report's age, so an original that is cut off is still listed by `--unsettled`, and its next report counts.

## Test

`TestAFolderInANewPlaceWithdrawsJustTheReportsThatItMade` fails without the fix. `TestACopyThatLacksReportedTransfersWithdrawsNothing` and `TestAWithdrawalHidesNeitherALaterReportNorAnOutboxThatIsCutOff` guard its limits. The script is `test/known/fixed/renamed-outbox-leaves-paid-transfers-waiting.py`.

## What else was weighed or tried

An ordinary empty check-in for the old source would have counted as heard just now. A copy could then have closed a month for an original that was cut off.

## Cost

A check-in has a new field, and the Go client two new methods. An outbox makes one unsynced write of 324 bytes beside each request. If a power cut loses that write, or the last run was of 0.5.0, the old report stays until an operator forgets it.
