# A revocation was confirmed by an archive on one validator's own disk

It was found by a black-box test by a model that had not written the code.

## How it showed

One validator lacked the archive's volume, and took the uploads over to the folder beneath it. `weir gateway revoke` succeeded, though the shared volume had no new object, so a restore with `--confirm-keys` would have brought the key back.

## Cause

The command waited for the uploader's report, and for the absence of `not_shared`. After [a lost manifest](private-archive-is-trusted-after-not-shared.md), that problem comes only once another validator has looked.

## Fix

The command waits until a majority has found the archive, as trims and `weir archive status --wait` do.

## Test

The script, which showed the bug before the fix.

## Cost

Just after an archive is set, or has lost a manifest, a revocation's answer also waits for the witnesses. It takes effect at once, as before.
