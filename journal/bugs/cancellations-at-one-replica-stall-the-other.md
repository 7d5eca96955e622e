# An outbox needed a whole request for each transfer that was cancelled at another

Found by a black-box test by a model that had not written the code.

## How it showed

An outbox came back with 16,000 transfers that had been cancelled at its replica. A new transfer behind them had not committed after 30 s.

## Cause

An ordered request ends at its first `conflict`.

## Fix

After a conflict the outbox looks the next transfers up, 16 at a time, for as long as it finds more (`outbox/lookahead.go`).

## Test

`TestTransfersThatWereCancelledElsewhereTakeNoRequestEach`. The script is `test/known/fixed/cancellations-at-one-replica-stall-the-other.py`.

## What else was weighed or tried

Validators could answer `conflict` for many writes of one ordered request. That is faster, but changes the protocol and both clients.

## Cost

A lone conflict costs 16 lookups. A long row of them goes at the pace of the gateway's lookups, not of its writes.
