# One format for backups

## The problem

A backup was a data folder, which each run appended to and mended in place. A lost file had to be written again with exactly its old range, which failed for two files in a row. A mend that had not synced needed its own entry in the label. Readers and the writer locked each other out, and the timer held an admin token.

## Decisions

**A backup is the uploader's round, with the cluster over HTTP as its log.** The label names the manifest, so writing the label is the one step that commits. A damaged object is replaced by a new one, and nothing is written in place.

| An archive would have | A backup now has |
| --- | --- |
| Lost 16 MiB for one flipped bit, where a backup lost one batch | A checksum and an offset for each entry, for 8 more bytes. One salvage serves both formats, and archives too. |
| One copy of its manifest, lists and state | Two, as the old format had of its state |
| Deleted nothing | A sweep of what the manifest does not list. A reader's lock only puts that off. |
| Saved IDs at any trim point | IDs through the end of an object, so a prune splits none |

**Old backups are converted by their next run.** It reads each entry from the old files, or from the cluster if those have lost it, and deletes them once the label names a whole manifest. That takes twice the space for a while. Keeping old files beside new objects would not, but every reader would then join two formats for ever. A folder that fed the old recipe for rclone is refused, since copies of a pruned backup no longer add up to the whole history.

## What users lose

- `weir read --backup --id` searches by the ID's time, so for an ID that is no UUIDv7 it reads the whole backup. For a pruned record it answers `too_old`, and not the position.
- A salvage that has lost IDs always needs `--accept-doubles`, since a damaged object says nothing of the IDs in it.

## What was wrong at first

- A prune swept away the first objects of a copy of IDs that was still under way, and the next manifest listed them. One in a hundred new seeds of the simulation found that. After the fix, 3,400 more passed.
- The check of old objects saved its place only with a new manifest, so on an idle log it never advanced, and forgot damage that it had found.
- The code did not shrink. About 1,200 lines went and 2,100 came, since old backups must still be read, salvaged and converted.
