# A restore as root left a validator that could not start

It was found by a black-box test by a model that had not written the code.

## How it showed

The command succeeded, and the service's user then got "permission denied".

## Cause

A restore or a recovery makes private files as its caller.

## Fix

Root is refused if another user owns the folder's lock, or else the nearest folder that exists.

## Test

The script, which showed the bug before the fix.

## Cost

A validator that runs as root below another user's folder needs its data folder made first.
