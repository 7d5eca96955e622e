# `weir backup --json` dated a copy whose keys were suspended

A model that had not written the code found it, on 0.6.0.

## How it showed

A key was revoked after a backup, and that backup was restored. A new backup, made while the keys were still suspended, gave a `finished` later than the revocation. A script that confirms the keys by that date would revive the revoked one.

## Cause

`folder.SummaryOf` leaves the date out for such a copy, and `run.finish` then wrote the label's date over it.

## Fix

The result takes the label's date only if the keys are not suspended. The label keeps it, since it also says that a run has caught up. `weir verify` and `weir archive list` already went by `SummaryOf`.

## Test

`TestAVouchBringsBackNoKeyAndNoToken`.

## Cost

None.
