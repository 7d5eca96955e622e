# A voter that was mended elected a former host

`test/model` found its like, with `-former-hosts -terms 2 -entries 3 -boots 3`.

## How it showed

One voter could not read its log back, and another moved to a new host. The two that ran held a unanimous election, and took writes. The first was then mended, the second came back on its former host, and those two won the same term again.

## Cause

A voter that had lost data was left off the roll. So it kept its proof, and never learnt that the election had voided a marker.

## Fix

[It is on the roll](../which-disks-count.md), and gives up its proof with a vote that needs no log.

## Test

`TestAVoterThatWasStuckDuringAnElectionBelievesNoFormerHost`, and `TestEveryClauseIsNeeded` in the model.
