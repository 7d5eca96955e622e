# A `GET` that waited had a paid transfer voided after a restore

Found by a black-box test by a model that had not written the code.

## How it showed

A `too_old` row was read with `?wait=`. After a restore its void beat the payment of another outbox.

## Cause

The handler used `Wait`, which counts as a final answer. No release had it.

## Fix

A `GET` uses `Watch`, which changes nothing.

## Test

It has no Go test. The script is `test/known/fixed/get-that-waits-voids-a-paid-transfer.py`.
