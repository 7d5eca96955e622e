# An outbox wrote a whole notice anew for each line

Found by a black-box test by a model that had not written the code. It was seen in one run, and has no script.

## How it showed

After a restore, 10,000 cancelled transfers had been paid by another outbox. Naming them in `OVERTAKEN` wrote 3.5 GB, and held a `PUT` for 4 s.

## Cause

Each line replaced the whole file, with two syncs, in the store's one loop.

## Fix

The lines of one batch of verdicts are posted together, still before those verdicts are stored. The file is still replaced whole, once for each batch.

## Test

`TestANoticeIsNotWrittenAnewForEachOfManyTransfers` counted 200 writes for 200 lines without the fix. A model that had not written the fix repeated the run of 10,000. The outbox wrote 14.5 MB in place of 3.69 GB, and its slowest `PUT` took 73 ms in place of 4.5 s. With 60,000 it wrote 309 MB, so the cost still grows with the square of the count.

## Cost

None.
