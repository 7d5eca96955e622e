# Slow syncs gave no lease

It was found by a black-box test by a model that had not written the code.

## How it showed

With syncs of two seconds, writes committed, but no worker got a shard, and a running Kafka group stopped.

## Cause

A validator gave a batch of claims and saves up after two seconds. Each repeat needed a new entry, and timed out too. Renewals waited behind those entries.

## Fix

A batch waits for as long as its term and its link to the leader stand, up to a command's ten seconds. After two seconds the next may pass it. Saves that only renew a lease have their own batches, and the leader ends no lease whose save is waiting for the disks.

## Test

`TestAWorkerGetsAndKeepsItsLeaseWhileSyncsAreSlow`. The script is `test/known/fixed/slow-syncs-give-no-lease.py`.

## What was tried

A wait of five measured syncs failed that test in one run of two, probably because the measure lags when disks turn slow.

## Cost

A validator sends the leader up to twice as many small messages for consumers.
