# Calls with short deadlines never left a paused validator

Found by a black-box test by a model that had not written the code.

## How it showed

A program gave each call 5 s. Its client stayed with a paused follower for as long as the pause lasted.

## Cause

A client left an endpoint only after one request had waited for the whole timeout.

## Fix

Both clients count from the first request that was given up since the endpoint last answered, and leave once that reaches the timeout. That holds for writes, reads and tails.

## Test

The conformance case "short calls leave a silent endpoint".

## What else was weighed or tried

Leaving at every request that is given up would move a client, and call `OnFailure`, for each ordinary cancellation.

## Cost

None.
