# A data folder behind a symbolic link still acknowledged after a move

It was found by a black-box test by a model that had not written the code.

## How it showed

The folder above the link's target was moved, and the validator acknowledged retries for up to half a second.

## Cause

It watched the parents of the path as it was written, and neither the link nor those of its target.

## Fix

It watches every folder and link on the way. When a link goes, it looks whether the path still leads to its folder.

At first it kept the watches of the old way after a link was switched. Another such test moved a folder there, and the validator exited for nothing. Those watches are now dropped.

## Test

`TestALossBehindALinkIsKnownAtOnce` and `TestOnlyThePresentWayToTheFolderIsWatched`. Each fails without its part of the fix.

## What was tried

Taking any loss of a link for that of the folder would stop a validator whose link a tool replaces by an equal one.

## Cost

A few more watches.
