# One backup silently stopped an archived log's retention

It was found by a black-box test by a model that had not written the code.

## How it showed

After the one `weir backup` that an upgrade asks for, nothing was trimmed again, and nothing had said so.

## Cause

Retention follows the first backup of an epoch, even beside an archive.

## Fix

The command now says so, and how to end it. The rule itself is a promise on which nightly backups rely, so it stays.

## Test

The script, which showed the bug before the fix.

## Cost

None.
