# A power cut emptied an archive that had been moved to a FUSE volume

It was found by a black-box test by a model that had not written the code.

## How it showed

An archive of over 2,047 files was copied to a FUSE volume. The log took it and was trimmed, and the volume's server lost power. None of 55 trimmed records could be read.

## Cause

[A large folder got one `syncfs`](restored-cluster-uploads-nothing-while-it-syncs-the-whole-archive.md). Linux reports success for that without asking an ordinary FUSE server. Nor does it reach a volume that is mounted inside the folder.

## Fix

`syncfs` is used only on ext4, XFS and Btrfs, and only if every subfolder is on the same device. Anywhere else each file is synced. A list of the file systems that ignore it would have left the next one unsafe.

## Test

`TestOnlyAKnownFileSystemIsSyncedWhole` failed without the fix. The script of this name cuts the power to a real FUSE server's disk.

## Cost

On other volumes, NFS among them, the first upload after a move or a restore waits until every file has been opened. That took up to 44 s for 300,000 files on ext4.
