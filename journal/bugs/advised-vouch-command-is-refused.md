# The vouch that the status advised was refused

It was found by a black-box test by a model that had not written the code.

## How it showed

After a power cut, the status gave a `weir vouch` command that failed as written.

## Cause

It lacked `--members`, and said "this host" wherever it was read.

## Fix

The status gives the whole command, and names the validator on whose host it runs.

## Test

`test/known/fixed/advised-vouch-command-is-refused.py`.

## Cost

None.
