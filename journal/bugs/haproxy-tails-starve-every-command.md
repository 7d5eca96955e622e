# Tails shut all other requests out of the shipped proxies

Found by a black-box test by a model that had not written the code.

## How it showed

With 512 tails for each validator, commands and probes got the proxy's 503.

## Cause

Tails shared one bounded pool of connections with them, and never give a connection back.

## Fix

In both files tails have a list of servers of their own, which only the validators limit.

## Test

`TestTailsLeaveRoomForOtherRequests`.

## What else was weighed or tried

A larger shared pool would bring back the storms of handshakes that its bound prevents.

## Cost

One more list of servers to fill in.
