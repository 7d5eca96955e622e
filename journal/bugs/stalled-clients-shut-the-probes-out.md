# Stalled clients shut the probes out

Found by a black-box test by a model that had not written the code.

## How it showed

Past the limit on connections, 4,000 a second that sent one byte left up to 74 of 100 health probes unanswered.

## Cause

One byte kept a connection its surplus place for 0.1 s against newcomers from its own host.

## Fix

A connection for whose next bytes the server is waiting makes way, as a silent one does. A probe thus has the time in which at least 128 more arrive to finish its request.

## Test

`TestAClientThatStallsAfterAByteMakesWayForItsOwnHost` fails without it. The script is `test/known/fixed/stalled-clients-shut-the-probes-out.py`.

## Cost

In such a flood, a distant client may be closed during its TLS handshake, and so not hear why it is turned away.
