# A name that had returned stopped a restore at a standby site

It was found by a black-box test by a model that had not written the code.

## How it showed

The restored cluster took no writes, since its validators ignored the one that held the log.

## Cause

[The fix for removed certificates](removed-certificate-works-when-its-name-returns.md) carried its date into the restore, and the standby site's certificates were older.

## Fix

A restore keeps the date only for a member whose address stays. A link with a void certificate is made anew every five seconds, so that a renewal needs no restart.

## Test

`test/known/fixed/returned-name-stops-a-restore-at-a-standby-site.py`.

## Cost

A restore at new addresses under the same CA makes such a name's older certificates good again. A standby site with the very same addresses still needs `weir certs renew` for that name.
