# A power cut undid the last file that a command had written

Found by a black-box test by a model that had not written the code.

## How it showed

After `weir init` or `weir gateway rotate` had succeeded, a power cut took away the profile, or the new version in the key's file.

## Cause

Each file was synced and then renamed, and nothing synced the rename.

## Fix

The one function that replaces small files also syncs their folder. Three copies of that step now call it, and so does the replacement of a key.

## Test

The script is `test/known/fixed/power-cut-undoes-a-commands-last-file.py`.

## Cost

One more sync for each such file.
