# One line that was too large for a proxy held up a whole file

Found by a black-box test by a model that had not written the code.

## How it showed

Behind a proxy with a limit of 100 KB, 4,489 small lines after a large one were never sent.

## Cause

The large line's call never ended, and only 16 chunks may be under way.

## Fix

An unordered run leaves such a line out, writes the rest, exits with 4 and keeps its note.

## Test

`TestALineThatIsTooLargeHoldsUpNoOther`.

## What else was weighed or tried

Trying the line until `--wait` ends would only delay the same answer.

## Cost

None.

## Its test today

Every job is now ordered, so **the lines behind such a line are again not sent.** But the command no longer hangs. `TestALineThatIsTooLargeForAProxyStopsItsJobInDoubt` demands that it stops and names the limit, and that a repeat finishes the job.
