# A Kafka seek by time skipped a record with no time

Found on release 0.6.0 by a model that had not written the code.

## How it showed

A payment was taken as an outage began, and got no `time`. A client that sought an earlier moment started behind it, and heard of nothing. An outage no longer leaves a record undated, but clocks that disagree or jump still do.

## Cause

`offsetAt` filtered by time, and ignored the count of undated records.

## Fix

A search counts an undated record only if the times around it leave room for the range, so those lie just before the first dated match. The seek now goes back by that count, and answers with the first of them. It gives the time that was sought, since Java's client fails on an offset with no time.

Including every undated record was weighed. One old one would then send every seek back to it.

## Where else we looked

HTTP, gRPC, both clients and `weir read` report the count. [A consumer's lag](consumer-behind-an-undated-record-never-alerts.md) had the same blind spot.

## Cost

A second search, only where there are such records.

## Test

`TestASeekByTimeSkipsNoRecordThatMayBeOfThatTime`.
