# A lost request for entries could stay open

It was found by a model that read the code.

## How it showed

Only a unit test shows it. It was suspected of a stall in seed 814016 of the simulation, which passed at each commit that was tried afterwards.

## Cause

Any answer from a source restarted the wait for all its requests.

## Fix

An answer restarts the wait only of requests that were sent no earlier, since only those can be queued behind it.

## Test

`TestAnswersToLaterRequestsKeepNoLostOneOpen`.

## Cost

None.
