# Until level 4, a reader went on past a restore

Found by a black-box test by a model that had not written the code.

## How it showed

Release 0.4.0 restored a log, and the validators were upgraded. `weir read --from 5 --epoch 1` then exited with 0, though positions 3 and 4 held other records.

## Cause

The Go client left epoch 1 out, since 0.4.0 rejects the parameter over HTTP. Below level 4, a validator takes a position with no epoch for an old client's, and does not check it. The TypeScript client left out its default in the same way.

## Fix

Both clients name the epoch of every position. If a validator rejects the parameter, the Go client asks again without it, and checks the answer's epoch itself.

## Test

The conformance case "a position is sent with its epoch". The script is `test/known/fixed/cursor-loses-its-epoch-in-an-upgrade.py`.

## What else was weighed or tried

Asking first with no epoch, and again on a difference, would count as an outdated request and hold the level back.

## Cost

Over HTTP, each read from a position at a validator of 0.4.0 takes two requests.
