# Behind nginx, one paused validator failed a third of all commands

Found by a black-box test by a model that had not written the code.

## How it showed

Writes were routed round a paused follower, but commands hung for 10 s and exited with 3.

## Cause

Each begins with `/v1/info`, which went to every validator in turn, with 60 s to answer.

## Fix

`/v1/info` moves on after a second. It, the status, lookups and commands keep to the validators that have not failed lately.

## Test

`TestNginxMovesOnFromAPausedUpstreamWithNoSmallWriteToLearnFrom`.

## What else was weighed or tried

A short timeout for every route would take validators out of service for one slow read. nginx tries a failed validator again every 5 s, so with no other traffic one request can still wait for it.

## Cost

None.
