# Slow bad sectors stopped an archive's salvage

It was found by a black-box test by a model that had not written the code.

## How it showed

With 64 KiB of sectors that each took a second to fail, a salvage gave up as if the folder hung. After a first fix it went on, but took minutes.

## Cause

`disk.Copy` wrote only whole MiBs, so its work looked like a stall. The salvage also read the object in each of its four passes. And at every bad sector, the search for a block that shows the drive to work began with the same bad file.

## Fix

The copy writes each block as it comes, and tries the bad file last as a witness. A salvage remembers what it could read of such an object. Each bad sector is now read three times, and not twenty.

## Test

`TestACopyShowsProgressAtEachBadSector` and `TestASalvageGoesThroughBadSectorsOnce`, which failed before their fixes, and the script.

## Cost

A salvage may hold 512 MiB more.
