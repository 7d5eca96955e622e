# After a restore, an empty validator copied the old epoch

It was found by a black-box test by a model that had not written the code.

## How it showed

One validator was started on its old folder, and met the recovered one. An empty one then heard only the old folder, and copied it.

## Cause

An empty validator joined epoch 1 as soon as that was the only one in sight, even if it took no writes.

## Fix

A validator that has met another epoch since it last took writes says so. An empty one then waits to hear all its peers, as it does for a restored epoch. Preferring the later epoch would make it join a stray restore.

## Test

`test/known/fixed/empty-validator-joins-the-old-epoch.py`.

## Cost

None.
