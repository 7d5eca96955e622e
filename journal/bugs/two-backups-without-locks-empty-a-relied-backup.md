# Two runs on a volume with no locks emptied a backup

Found on release 0.6.0 by a model that had not written the code.

## How it showed

Two hosts mounted a backup's volume with locks off. One's mount hung near the end of a run. The other ran a backup, and a trim relied on it. The first then went on, and deleted all that its own manifest did not list. Both exited with 0, and the cluster and the backup together gave 0 of 15 records.

## Cause

A backup trusted `flock` alone, and never looked whether the folder was still its own.

## Fix

On a network file system a run now keeps [a holder's file, as an outbox does](two-outboxes-share-a-folder-without-locks.md). That code has moved to `disk.Holder`. A second run is refused while the file changes, and takes the folder once it has lain still for five seconds. A run looks for its file after each listing and before each deletion, so it can delete none of a successor's objects. It also looks before and after it renames a label into place, and tells the cluster nothing if that fails.

Comparing the label before each deletion was weighed. It would not spare the objects of a run that has yet to write its label.

## Where else we looked

An archive's uploaders delete nothing. A validator's folder must have working locks, as the manual says.

## Cost

On such volumes a run writes a small file each second, opens it before each deletion, and waits five seconds after a run that was killed. A run of 0.6.0 keeps no such file.

## Tests

`TestADisplacedWriterOfASharedFolderReplacesAndRemovesNothing` and `TestASweepSparesSnapshotsAndASuccessorsObjects`.
