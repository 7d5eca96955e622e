# `weir status --unsettled` omitted an outbox that had forgotten transfers

Found by a black-box test by a model that had not written the code.

## How it showed

An outbox with the notice `FORGOTTEN` was not listed for a deadline that its lost transfers preceded.

## Cause

Its report gave the notice no age.

## Fix

A notice or a doubt is reported as old as the folder.

## Test

It has no Go test. The script is `test/known/fixed/unsettled-omits-an-outbox-that-has-forgotten-transfers.py`.
