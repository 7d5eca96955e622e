# A restore of a copied archive ignored the live one

It was found by a black-box test by a model that had not written the code.

## How it showed

The old site was out of reach, but still uploaded. A copy of its archive was restored with `--gone`, and both clusters then acknowledged writes.

## Cause

The restore replaced the saved location by the copy's, and only then watched for uploads.

## Fix

It watches both locations. A first fix watched only the saved one, and caused `restore-by-another-path-ignores-the-live-archive`.

## Test

The script, which showed the bug before the fix.

## Cost

None.
