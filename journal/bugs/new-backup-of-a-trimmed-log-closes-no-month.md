# A backup that was begun after a trim closed no month

It was found by a black-box test by a model that had not written the code.

## How it showed

`weir read --backup DIR --created-since T` gave `trimmed`, for a time well after the backup's start.

## Cause

The backup began before the trim point, so the checkpoint's summary of trimmed times did not fit exactly, and every ID's time counted as possible.

## Fix

It takes the IDs' times from that summary, which covers too much and never too little. That does not help if a trimmed ID had no time, since those cannot be counted, nor a backup that was begun already.

## Test

The script, which showed the bug before the fix.

## Cost

None.
