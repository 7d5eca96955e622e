# A power cut after a move emptied a backup that retention relied on

It was found by a black-box test by a model that had not written the code.

## How it showed

A backup was moved with `mv`, relied on and trimmed against. After a power cut its files were empty. A copied `file:` archive fared the same.

## Cause

Only new objects were synced, and old ones were checked through the page cache.

## Fix

A backup's folder is synced as it is opened for writing. An uploader syncs a folder before its first report of a setting or an epoch, and before it reports that lost objects are back.

## Test

`TestAFolderIsSyncedBeforeTheLogReliesOnWhatWasCopiedThere`, which failed before the fix. The script in `test/known/fixed` cuts a real file system's power under a backup.

## Cost

Each of those syncs opens every file in the folder, or for a large archive syncs its file system.
