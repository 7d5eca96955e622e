# A file server's hidden folder took a restore back in time

Found on release 0.6.0 by a model that had not written the code.

## How it showed

An archive was copied to a server that lists `.snapshot` in every folder. `weir verify` passed, and a restore exited with 0 and 10 of the 40 records.

## Cause

A restore takes the first name under `manifests`. A folder's listing passed over files that begin with a dot, but entered such folders, and nothing checked the name's form.

## Fix

A listing, of a folder or of S3, now has only paths that Weir could have written: letters, digits, `-` and `_`, with a letter or digit first in each part. That also leaves out `#snapshot`, `@eaDir` and `Thumbs.db`. Each search for the newest manifest also checks the whole name's form, so a copy in `manifests/daily` is passed over too.

The check of the form alone would be right, but every round would then list all snapshots.

## Where else the mistake was

[A stray object barred a restore from S3.](stray-object-bars-a-restore-from-s3.md) A stray in `claims` read as another log's, and a backup's sweep entered snapshots to delete there.

## Cost

One match of a pattern for each name.

## Tests

`TestAListingPassesOverStrays`, `TestACopyOfAnOldManifestIsNotTakenForTheNewest` and `TestASweepSparesSnapshotsAndASuccessorsObjects`.
