# A rotation in a bucket's outage shut its gateway out

It was found by a black-box test by a model that had not written the code.

## How it showed

`weir gateway rotate --key` retired the old key, and left the new file without its version.

## Cause

It stopped at the answer that the archive lacked the rotation.

## Fix

It looks the version up, writes the file, and then reports the archive's lag.

## Test

`TestAKeyThatIsRotatedWhileTheArchiveIsAwayWrites`, which failed before the fix.

## Cost

None.
