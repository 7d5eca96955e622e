# A crash brought back the backlog of an outbox that had moved

A model that had not written the code found it, on 0.6.0.

## How it showed

An outbox started under another host name, paid its five transfers and withdrew its old report. All validators were killed a moment later. They then showed five writes as waiting for good.

## Cause

The outbox forgot its former source at the first answer, but validators save reports only every five seconds.

## Fix

It repeats the withdrawal with each check-in, until one that began ten seconds after the first answer has been answered too. Repeating it for good would cost up to fifteen more requests for each check-in, and a sync for each withdrawal would give gateways a way to load the disks.

It now takes two crashes of a majority, each within five seconds of a withdrawal. `weir gateway forget-outbox` still cures that.

## Test

`TestAWithdrawalIsRepeatedOnceValidatorsHaveHadTimeToSaveIt`.

## Cost

With the default settings, one more request after each move.
