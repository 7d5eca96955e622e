# The shipped unit forbade `mincore`

A model that had not written the code found it in 0.6.0.

## How it showed

Under the filter of `deploy/weir.service`, a follower with one bad sector, on a file system with no direct reads, exited at all 45 starts.

## Cause

Reading past the cache calls `mincore`, which systemd's `@system-service` leaves out. No test ran the program under the filter.

## Fix

The units allow the call. The follower now repairs the sector at its first start.

## Test

`test/known/fixed/unit-forbids-mincore.py` repairs the sector under the unit's filter. `test/known/fixed/units-forbid-a-call-of-the-program.py` compares every call that Weir's own source names with each unit's filter, and found only this one. It does not read the libraries.
