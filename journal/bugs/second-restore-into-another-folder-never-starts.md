# A second restore into another data folder took no writes

Found by a black-box test by a model that had not written the code. [An earlier fix](abandoned-restore-in-another-folder-goes-unnoticed.md) caused it, and no release has it.

## How it showed

A restored log was restored again, into new data folders. With a sole voter, or with one peer away, it took no write until a vouch.

## Cause

A start cleared its marker if the validator had last served in another folder. That also hit the marker which the restore had just set, so the new folder was unproved.

## Fix

Only a marker whose folder has run is cleared.

## Cost

None.

## Where else it was looked for

`weir recover` sets its marker by the same function.

## Test

`TestTheMarkerOfANewRestoreOutlastsWhatAnotherFolderHasServed`, which failed before the fix.
