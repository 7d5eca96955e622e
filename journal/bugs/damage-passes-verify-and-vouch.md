# Damage passed `verify` and `vouch`

It was found by a black-box test by a model that had not written the code.

## How it showed

`weir verify` passed a backup with one bad copy of its label, its state or a header, or with a bad footer. `--repair` left the header. `weir vouch` took a folder with a damaged record.

## Cause

Readers fall back to the other copy in silence, and a vouch read no records.

## Fix

`weir verify` checks both copies and every footer of a backup, and each run mends them in the part that it checks. A footer is mended by a new one after it. `weir vouch` reads every record and the saved IDs.

## Test

`TestDamageThatNoReadMindsIsReportedAndMended`, which failed before the fix.

## What was tried

Nothing else.

## Cost

A vouch takes as long as reading the folder.
