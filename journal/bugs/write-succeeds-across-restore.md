# `Write` succeeded after a restore that had undone its earlier entries

Found by a black-box test by a model that had not written the code.

## How it showed

Tasks shared a client. One was in the middle of 3,000 entries when the cluster was restored. Another met the new epoch first and accepted it. The long call returned nil, with hundreds of entries that read `committed` and were not in the log.

## Cause

The accepted epoch belonged to the client, and a running call read it anew for each request.

## Fix

A call fixes its epoch when it begins, names it in every request, and checks it once more before it returns. A recovery comes before any other cause in its error.
The same mistake lay between two ordered calls: the second could commit in a new epoch, ahead of lost writes. A gateway now remembers the epoch of its last ordered commit, until an ordered call has returned the `EpochError`.

## Test

The conformance cases "a running write keeps its epoch" and "an ordered call keeps the epoch of the one before", for both clients.

## What else was weighed or tried

A call could send its lost entries again by itself. That would hide the recovery from a caller who has already stored positions through `OnCommit`.
No library can close the gap between a call's return and the caller's own store, so the manual says to compare the entry's epoch there.

## Cost

Each running call now gets an `EpochError` of its own, where only the first might before.
