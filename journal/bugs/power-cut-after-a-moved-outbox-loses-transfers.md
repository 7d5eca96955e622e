# A power cut after a move lost accepted transfers

Found by a black-box test by a model that had not written the code.

## How it showed

A folder with 200 waiting transfers was moved by `mv`. They got 202 again, and were gone after a power cut.

## Cause

`mv` does not sync, and a start synced only the newest journals.

## Fix

Opening a folder syncs every file in it, through `disk.SyncTree`, which validators and backups share.

## Test

`TestSyncTreeReachesEveryFileAndName`. The script is `test/known/fixed/power-cut-after-a-moved-outbox-loses-transfers.py`.

## What else was weighed or tried

Asking for a `sync` in the manual would leave the default unsafe.

## Cost

The first start after a move is slower.
