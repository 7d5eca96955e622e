# gRPC clients kept dead connections for 16 minutes

Found by a black-box test by a model that had not written the code.

## How it showed

After a firewall had dropped their connections, a running write and tail stalled until the kernel gave up.

## Cause

The client sent no pings, and a request that times out does not close a gRPC connection.

## Fix

A connection that has been silent for 10 s is pinged, and closed after 5 s more.

## Test

`TestAConnectionThatFallsSilentIsReplaced`.

## What else was weighed or tried

Closing at each timeout would end every other call on a connection that is only slow.

## Cost

A ping every 10 s on an idle connection with a stream open.
