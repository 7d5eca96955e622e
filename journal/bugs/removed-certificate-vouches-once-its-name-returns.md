# A removed certificate could vouch once its name had returned

It was found by a black-box test by a model that had not written the code.

## How it showed

After a power cut, `weir vouch` with the void certificate began an epoch, and installed its own token.

## Cause

A vouch needed only a certificate with the validator's name.

## Fix

It needs the very certificate that the validator's files hold.

## Test

`test/known/fixed/removed-certificate-vouches-once-its-name-returns.py`.

## Cost

None.
