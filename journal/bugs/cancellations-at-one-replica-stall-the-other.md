# An outbox needed a whole request for each transfer that was cancelled at another

Found by a black-box test by a model that had not written the code.

## How it showed

An outbox came back with 16,000 transfers that had been cancelled at its replica. A new transfer behind them had not committed after 30 s.

## Cause

An ordered request ends at its first `conflict`. The leader checks all of a request's IDs together and tells of every conflict, but the client called the later ones `out_of_order`, as its manual promises.

## Fix

The client passes each conflict to `Entry.OnConflict`, and the outbox settles them all. Its next call grows with their number.

## Test

`TestTransfersThatWereCancelledElsewhereTakeNoRequestEach`. The script is `test/known/fixed/cancellations-at-one-replica-stall-the-other.py`.

## What else was weighed or tried

The first fix looked the next transfers up, 16 at a time. Validators ration lookups, so on a busy machine 688 were still left after 30 s.

## Cost

None.
