# Slow bad sectors stopped an archive's salvage

It was found by a black-box test by a model that had not written the code.

## How it showed

With 64 KiB of sectors that each took a second to fail, a salvage gave up as if the folder hung.

## Cause

`disk.Copy` wrote only whole MiBs, so its work looked like a stall.

## Fix

It writes each block as it goes around bad ones. So the salvage no longer gives up. In CI it still missed the script's limit of 90 s, for a cause that we have not traced, and so the script stays among the open bugs.

## Test

`TestACopyShowsProgressAtEachBadSector`, which failed before the fix.

## Cost

None.
