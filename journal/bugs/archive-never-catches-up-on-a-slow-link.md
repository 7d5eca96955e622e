# The archive never caught up on a slow link

It was found by a black-box test by a model that had not written the code.

## How it showed

Three validators sent 930 MiB over a link of 2 MiB/s, and archived none of a backlog of 143 MiB.

## Cause

A round outlasted the 15 s after which the others join in, and the shared link then made every request miss its deadline.

## Fix

Requests are given up only when they stall. A round begins no transfer after five seconds, and after a slow round an uploader makes smaller objects.

## Test

`TestOnASlowLinkAllRoundsButTheFirstEndBeforeOthersTakeOver` and `TestARequestIsGivenUpOnlyWhenItStalls`, which failed before the fix.

## What was tried

Beginning with small objects would slow every fast link's first rounds. So the first slow round is still sent by each validator.

## Cost

More objects and manifests on a slow link.
