# A salvage dropped the end of a short run

It was found by a black-box test by a model that had not written the code.

## How it showed

One wrong bit in a run that had run out of room cost 151 intact records.

## Cause

Past the saved state, a salvage ended at any loss, in case that had numbered a gateway.

## Fix

It goes on if the loss is known to hide no command. The manifest counts each object's commands, and one lost entry that holds positions is a batch.

## Test

`TestPastTheSavedStateASalvageEndsOnlyAtALostCommand`, which failed before the fix.

## What was tried

Keeping the batches of known gateways would miss a lost rotation. Saving the state as a run stops would not cover a run that is killed.

## Cost

A number for each object in the manifest.
