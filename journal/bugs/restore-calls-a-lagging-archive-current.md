# A restore called a lagging archive current

It was found by a black-box test by a model that had not written the code.

## How it showed

An archive that lacked a revocation was dated 12 s after it. By the manual's rule the keys were confirmed with no list, and the revoked key committed.

## Cause

A manifest was dated by its upload, even if it held only old entries, came from a validator that was cut off, or was imported.

## Fix

A manifest has `as_of`, which moves only when an upload reaches an end that the leader has confirmed. An import takes it from the backup, and a restore prints it.

## Test

`TestAnArchiveIsDatedOnlyWhenItReachesAConfirmedEnd`, which failed before the fix.

## What was tried

Giving `time` that meaning could not tell the manifests of release 0.5.0 apart. Those now count as undated if their uploader was behind.

## Cost

A round waits for one read barrier, for at most a second. Release 0.5.0 ignores the field.
