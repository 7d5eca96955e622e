# A name that returned with its old files revived its stolen key

Found by a black-box test by a model that had not written the code.

## How it showed

A validator was removed because its key had leaked, and was later added again with the same files. While it was down, the holder of the stolen key copied the log.

## Cause

A return voided only the certificates that were older than the joiner's own. The manual asked for a renewal, and nothing checked that.

## Fix

A removal records the date of the last certificate that the leader has seen under that name, and a return needs a later one. The status says to renew it, and the validator then joins with no restart. Dates are in seconds, so the renewal of a removed name waits for the next.

## What else was weighed

The time of the removal would need no link, but compares the leader's clock with that of a CA, which backdates by an amount that the log does not know.

## Cost and limits

A return with no `weir certs renew` now waits for one, and two scripts had to take that step. Nothing is recorded below level 6, by a forced recovery, or by a leader that has not met the validator since its own start. There the manual's step is still all that protects the name.

## Test

`TestANameReturnsOnlyWithANewCertificate` failed without the fix.
