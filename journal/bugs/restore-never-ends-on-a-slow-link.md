# A restore never ended on a slow link

It was found by a black-box test by a model that had not written the code.

## How it showed

At 6 Mbit/s, every restore failed after two minutes with nothing copied.

## Cause

Eight downloads shared the link, and each had two minutes in all.

## Fix

A request is given up only when it has moved no byte for that long.

## Test

`TestARequestIsGivenUpOnlyWhenItStalls`, which failed before the fix.

## Cost

None.
