# A pause dated a peer's last message in the future

It was found by a model that read the code.

## How it showed

In a unit test, a silent peer stayed in reach for as long as the validator had been paused.

## Cause

The length of a pause was added even to a message that was handled after it.

## Fix

Such a time moves no further than the present, for peers and for the leader.

## Test

`TestAPauseExcusesNoSilenceThatFollowsIt`.

## Cost

None.
