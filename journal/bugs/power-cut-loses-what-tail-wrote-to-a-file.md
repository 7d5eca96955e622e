# A worker's cursor passed lines that were not yet on its disk

Found by a black-box test by a model that had not written the code.

## How it showed

`weir tail --consumer books >> FILE` lost power. The consumer had no lag, but the file had 10 of 110 records.

## Cause

A record counted once it was written, and nothing synced the file.

## Fix

A page is printed, the file is synced, and only then do its records count. The file's folder is synced once, since the shell may have just made it. A failed sync ends the worker.

## What else was weighed or tried

A sync for each portion of 48 KiB, where the wait for a pipe is, would allow only 10 MB a second at 5 ms a sync. Pages that wait are joined, up to 10,000 records, so a slow sync only makes them larger. A sync on a timer would need a second goroutine, and saves nothing in a backlog.

## Cost

One sync for each page. A worker that prints to a file waits for its disk. On three cores that it shared with its validator, a backlog of 600,000 records and 197 MiB took 1.3 s in place of 1.15 s, which includes the lock and the look at the file's end.

## Where else it was looked for

A tail with no consumer keeps its cursor in the same line as the record, so the two are lost together. The settlement example stores its cursor in its transaction.

## Test

`TestARecordInAFileCountsOnlyOnceThatIsSynced`. The first script, which shuts down an ext4 volume, now finds all 110.
