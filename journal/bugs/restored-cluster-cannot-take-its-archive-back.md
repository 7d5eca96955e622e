# A restored cluster could not take its archive back

It was found by a black-box test by a model that had not written the code.

## How it showed

After its ancestor had taken the archive, `weir archive set --replace` gave a false `gap`.

## Cause

The search of earlier epochs stopped at the first ancestor, however little that shared.

## Fix

It goes on until a manifest shares enough.

## Test

`TestARestoredClusterTakesItsArchiveBackFromItsAncestor`, which failed before the fix, and the script.

## Cost

None.
