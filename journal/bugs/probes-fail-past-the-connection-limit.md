# Silent connections shut out the probes, past the limit on connections

Found by a black-box test by a model that had not written the code. **It is now open only beyond 2,500 silent connections a second.**

## How it showed

With the limit full, and 300 more clients a second that connected and sent nothing, about half of all probes were closed with no answer.

## Cause

Past the limit there are 256 places, in which a client is told why it is turned away, and in which probes are served. A silent connection kept its place for 2 s, so 128 a second filled them.

## Fix

A new connection takes the place of the oldest, once that has had 0.1 s. The same case then lost 0 probes of 90, against 41 and 46.

## Test

`TestASilentSurplusConnectionMakesWayForANewOne`.

## What is left

At 5,000 silent connections a second, 27 probes of 90 were closed. The script of this name shows that. Until it has sent its request, nothing tells a probe from any other client. A shorter turn only moves the rate, and would leave a busy validator no time to answer anyone. A cure needs a port of their own for the probes.

## Cost

In such a flood, a distant client that needs over 0.1 s to send its request can be closed before it is told why.

A later black-box test lost about a third of the probes at 1,000 silent connections a second, with `ulimit -n 1024`, and none with 8,192.
