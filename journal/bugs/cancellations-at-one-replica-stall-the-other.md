# An outbox needed a whole request for each transfer that was cancelled at another (open)

Found by a black-box test by a model that had not written the code.

## How it showed

An outbox came back with 16,000 transfers that had been cancelled at its replica. A new transfer behind them had not committed after 30 s.

## Cause

An ordered request ends at its first `conflict`.

## Fix

After a conflict the outbox looks the next transfers up, 16 at a time, for as long as it finds more (`outbox/lookahead.go`).

## Test

`TestTransfersThatWereCancelledElsewhereTakeNoRequestEach`. The script is `test/known/bugs/cancellations-at-one-replica-stall-the-other.py`.

## What else was weighed or tried

Validators could answer `conflict` for many writes of one ordered request. That is faster, but changes the protocol and both clients.

## Cost

A lone conflict costs 16 lookups. A long row of them goes at the pace of the gateway's lookups, not of its writes.

## Why it is still open

The fix is not enough on a busy machine. In one full run of three, `test/known/bugs/cancellations-at-one-replica-stall-the-other.py` still had 688 of 16,000 cancelled transfers ahead of a new one after 30 s.
