# A short outage sent an outbox back to the old cluster

Found by a black-box test by a model that had not written the code.

[Ordered epochs](../epochs-in-order.md) have since replaced this fix. No writer goes back, and `weir vouch --after` gives up a restore.

## How it showed

An outbox listed a lost site and the one at which its log was restored. The old site came back. After six seconds with no leader at the new one, the outbox sent all its transfers to the old log. No release had this bug.

## Cause

The first form of [the fix for an abandoned restore](writers-hang-after-an-abandoned-restore.md) took the lack of a confirmation for proof that the restore was given up.

## Fix

In both clients, a writer goes back only if every address answers, and none in its own epoch. Otherwise it waits, and its error says for what.

## Test

The conformance case "a writer goes back to no epoch while its own may return". The script is `test/known/fixed/short-outage-sends-an-outbox-back-to-the-old-cluster.py`.

## What else was weighed or tried

Going back after some minutes of silence would only need a longer outage. A client cannot see behind a balancer, so one that leads to both clusters can [still move it back](balancer-to-two-clusters-moves-a-writer-back.md).

## Cost

After a restore is given up, writers wait until each of their addresses answers or is removed.
