# A probe whose request is being read looks stalled

Found by a model that had not written the code, which repeated the tests on crowded cores.

## How it showed

`TestProbesAreAnsweredInAFloodPastTheConnectionLimit` had 89 of its 90 probes answered, in one run of six of its package. A build that reported each such closing then passed 72 runs, and closed no connection that had spoken. So we found the fault below by reading, and have not proved that it caused that failure.

## Cause

Past the limit on connections, [a stalled client makes way](stalled-clients-shut-the-probes-out.md). One counted as stalled if the server was in a read and its socket was empty. That also holds from the moment when the read has taken the request until it returns. In that test's flood, a thread that lost its core there for 16 ms lost its probe.

## Fix

A connection is stalled only if the reads that have ended account for every byte that its socket has received. Its urgent bytes now come inline, since a client could otherwise send one that no read returns, and never look stalled.

## Test

`TestAProbeWhoseRequestIsBeingReadIsNotStalled` fails every time without it. `test/known/fixed/stalled-clients-shut-the-probes-out.py` still passes.

## Cost, and what is left

Each connection past the limit takes one more system call.

The former rule remains under TLS, where the socket's bytes are not those that are read, and on systems that do not count them. A connection that has waited 0.1 s for its answer still makes way once it is the oldest, and a thread that is starved for so long could also explain the failure.
