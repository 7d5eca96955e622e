# A growing backlog was called steady while the disks were full

A model that had not written the code found it, on 0.6.0.

## How it showed

An outbox held 800 transfers and took 20 more each second. The status said "120 writes; steady".

## Cause

A refused write carries no report, and outside a rush both clients checked in only once a minute. Validators follow no trend while they take no writes, and the status printed a growth of zero as "steady".

## Fix

A client with overdue writes checks in again after five seconds if its count has grown by a tenth, and by at least eight. A rush's rule, of 400 ms, would have made an outage costly: 35,000 gateways now send at most 7,000 check-ins a second, and fewer once a tenth takes longer than five seconds.

The status and its page give no trend for a growth of zero. Reports that come five seconds apart are too few for the trend of eight seconds, so `weir_waiting_growth_per_second` still stays at 0 while no writes are taken.

## Test

`TestAGatewayReportsItsGrowingOutboxWhileNoWriteIsTaken`, `TestABacklogWithNoTrendIsNotCalledSteady` and "an outbox that grows while no write is taken is reported again within the minute".

## Cost

Those check-ins. A backlog that truly stands still is no longer called steady.
