# A hung sync of the archive's folder showed no problem

A model that had not written the code found it, on 0.6.0.

## How it showed

A network volume hung in the sync that comes before the log first relies on an archive. After three minutes nothing was archived, and the status named no problem.

## Cause

That sync alone had no limit on a stall, since it may rightly take long.

## Fix

It is given up once no file has been synced for two minutes, as an upload is. A limit on the whole sync would never let a slow volume with thousands of files finish. One `syncfs` of a local file system shows no progress, so it can be given up too. It goes on in the kernel, and leaves less for the next attempt.

## Test

`TestTheSyncOfAFolderIsGivenUpOnlyWhenItStalls`.

## Cost

A local disk that needs over two minutes to write a moved archive shows a problem until it has done so.
