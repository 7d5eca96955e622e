# With no free inodes, trims deleted nothing while the reserve was held open

It was found by a black-box test by a model that had not written the code.

## How it showed

A follower's file system had no free inode, and another program had its reserve files open. It deleted nothing after a trim until it got inodes.

## Cause

A trim first needs new files, for a checkpoint and the sealed IDs. The reserve made room by removing its own, which frees no inode while a file is open.

## Fix

If a file cannot be made although bytes are free, a file of the reserve is emptied, synced and renamed into it. So no other program can take that inode either.

## Test

`TestWithNoInodeFreeAPieceBecomesTheNewFile` and `test/known/fixed/no-inodes-hold-a-trim.py`, which both failed before the fix.

## Cost

None.
