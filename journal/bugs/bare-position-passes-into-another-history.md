# A reader with a bare position went on in another history when a restore was replaced

Found by a black-box test by a model that had not written the code.

## How it showed

An early backup was restored, `x` and `y` were written, and a reader kept its position. A later backup was then restored in its place. `weir read --from 5` exited with 0, so the reader held `a b x y e f`, and the log `a b c d e f`.

## Cause

A position with no epoch meant the first, though a read with no position is answered in the present one. The log cannot tell such a position from an honest one of epoch 1.

## Fix

Both are refused as `malformed` once the log has left the first epoch, and the message names both epochs. That holds for `from` and `min_position` above 1. A position that epoch 1 could not have kept still gets `wrong_epoch`.

The clients go on naming epoch 1 for such a position, since a validator checks no other until an upgrade is complete. So they make the refusal themselves, at the first page. A tail that began in the first epoch outlasts a later one.

## Test

`TestAPositionWithNoEpochGoesOnOnlyInTheFirst`, the conformance case "a reader hears of a restore that was given up", and the script of this name.

## What else was weighed or tried

Refusing only where the log knows of a replaced restore would have spared honest readers. But a restore on other hosts knows of none.

## Cost

After any new epoch, a position needs its epoch even if it was kept. The Go client of 0.5.0 leaves epoch 1 out, so it must then use a cursor, or name the present epoch.

If a restore is given up for the old folders, and they go on in epoch 1, a bare position from that restore still passes. That needs [the restore to go unnoticed](abandoned-restore-goes-unnoticed-after-a-reboot.md).
