# A clone of a live validator served its records

Found by a black-box test by a model that had not written the code.

## How it showed

A copy of a running validator's folder was started at another address. Its peers turned it away, yet it answered `min_position` reads, also for a token that had been removed since.

## Cause

The peers' refusal was only logged, so the clone took itself for a validator that is cut off.

## Fix

A process that has no link, and that a peer has turned away for another under its name, refuses reads, backups and the profiler. One link ends that, so a validator whose peers still hold the link of its last run is held up only until they notice.

## Test

`TestAClonedValidatorServesNoRecords` and `TestATwinCannotTakeALiveLink`. The first script now passes.

## Cost

None. A clone that reaches no peer cannot know that it is one, and has what is left of its original's five minutes.
