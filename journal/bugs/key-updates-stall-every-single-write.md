# Key updates stalled every single write

Found by a black-box test by a model that had not written the code.

## How it showed

Sixteen TLS connections with 15 key updates before each byte made established gateways' single writes wait up to 4.8 s.

## Cause

One goroutine reads all single writes. It read a connection until it had 8 KiB of text, however much TLS lay under that.

## Fix

In one turn, a socket gives at most 9 KiB, and takes eight writes, since a key update can ask for an answer. An unfinished request then goes on with its own goroutine. Many connections could still each use a whole turn, so one that sends far more TLS than text is read with the forgers until a new write of it commits.

## Test

`TestTheRoundsGiveLittleTimeToTLSThatHoldsLittleText` fails without either part. The script is `test/known/fixed/key-updates-stall-every-single-write.py`.

## Cost

Two counters for each socket.
