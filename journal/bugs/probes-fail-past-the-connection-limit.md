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

## A second fix

At 5,000 silent connections a second, 27 probes of 90 were still closed, and we thought that only a port of their own could cure that. But a probe's first bytes come just behind its connection, and the kernel says whether any have. So a new connection now takes the place of a silent one of any age, or else of the oldest if its host has more places. That lost 0 of 90 (`TestNoFloodOfSilentOrStalledClientsShutsAProbeOut`).

Clients that send a byte and stall can still do it, from the probe's own host or from hundreds.

## Cost

In such a flood, a distant client that needs over 0.1 s to send its request can be closed before it is told why.

A later black-box test lost about a third of the probes at 1,000 silent connections a second, with `ulimit -n 1024`, and none with 8,192.
