# Replacing a dead validator stopped an archived log's retention

It was found by a black-box test by a model that had not written the code.

## How it showed

While the newcomer caught up, the archive counted as empty, and nothing was trimmed.

## Cause

A majority of all listed validators had to have found the archive. Neither the dead one nor the newcomer could look.

## Fix

From level 5 on, a newcomer counts only once it votes.

## Test

`TestAValidatorThatStillCatchesUpNeedNotWitnessTheArchive`, which failed before the fix.

## Cost

It needs level 5.
