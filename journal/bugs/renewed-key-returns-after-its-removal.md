# A key that had been renewed with no restart outlasted its removal

Found by a model that had not written the code, in an attempt to break [a fix](name-that-returns-unrenewed-revives-its-stolen-key.md).

## How it showed

A validator's certificate had its routine renewal, and that key leaked. The validator was removed, and added again with the same files. It joined, and the stolen key then copied the log.

## Cause

A renewal makes no new links, so the removal voided only the certificate from before it.

## Fix

A validator reads its certificate each second, and gives the date in its pulses. A removal voids the newest that the leader has heard of. A date in the future is ignored.

## What else was weighed

New links after each renewal would cost elections, and the manual promises a renewal with no effect.

## Cost

Two small files are read each second. A renewal before the removal no longer serves for the return.

## Test

The last case of `TestANameReturnsOnlyWithANewCertificate` failed without the fix.
