# A damaged voter kept the IDs of writes that a vouch had undone

Found by a black-box test by a model that had not written the code.

## How it showed

A vouch undid 20 writes that only an absent voter held. That came back with a damaged checkpoint, and a log that damage had cut off before them. It rejoined and led. The undone writes were answered `committed` and never reached the log, and five retries committed twice.

## Cause

Only the ID files were left of the lost branch, and they carry no epoch. The folder took a peer's checkpoint, whose epochs it then claimed as its own, so no peer looked at how far its IDs reached.

## Fix

A folder with no checkpoint deletes every ID file that reaches past its last committed entry, before it takes a peer's. It makes or fetches those again. This replaces the case for a folder with no log at all.

The same mistake had a second form, which the simulation showed: the checkpoint is whole, but damage blocks the replay and the peers have trimmed that entry. The index is open by then, so the validator refuses the peer's checkpoint, and says to empty the folder.

## What else was weighed

Refusing in both cases would stop a validator that lost its checkpoint while it held IDs that it had fetched ahead of its log.

## Cost

After a lost checkpoint, at most the files at the index's end are made again.

## Test

Each case of `TestAForkedFolderWhoseLogIsCutShortBelievesNoIDsPastItsEnd` failed without its fix.
