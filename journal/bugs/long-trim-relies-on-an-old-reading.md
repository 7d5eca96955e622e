# A long trim relied on an old reading of the archive

It was found by a black-box test by a model that had not written the code.

## How it showed

A bucket lost an object just after it was read for a trim. The trim passed 30 s later, and deleted the last copy.

## Cause

One trim followed the whole reading, however long that took.

## Fix

Each part is trimmed as soon as it has been read, as retention does. The same loss was then 7 s old, and no rule can close those last seconds.

At first only `weir trim` made the steps, since a command needs its caller's ticket, and a program that sent the command itself still trimmed in one. Now the validator makes each step under the caller's ticket, and answers its repeat with the next ticket. It goes by the result that the state remembers, so a step whose answer was lost never passes for the whole trim.

## Test

The script, which showed the bug before each fix. It sends the trim over HTTP, or with `--command` by `weir trim`.

## Cost

A trim that is interrupted has deleted some of its records, and its last answer counts only the last step's.
