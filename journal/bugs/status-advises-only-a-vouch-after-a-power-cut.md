# After a power cut, the status advised only a vouch

It was found by a model that had not written the code.

## How it showed

One host of nine never returned. An empty folder in its place would have cost nothing, but the status offered only the command that drops every token.

## Fix

The status asks `voting.Decide` whether an election would follow if the missing came back empty, and if so offers that first.

## Test

`test/known/fixed/status-advises-only-a-vouch-after-a-power-cut.py`.
