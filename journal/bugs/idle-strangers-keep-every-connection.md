# Idle strangers kept every connection

Found by a black-box test by a model that had not written the code.

## How it showed

One client with no key filled `limits.connections` with idle connections, and a new gateway was refused for 30 s.

## Cause

Places were given in the order of arrival, and never taken back.

## Fix

At the limit, the oldest connection makes way that has shown neither a valid token nor a new commit in ten seconds. Only its reading side is shut, so over HTTP it still gets an answer that it is owed. That holds on every client port, and for gRPC's calls too. Since 16 connections could hold all of those, a stranger gets only four once half are taken. A flood that renews all its connections every ten seconds still competes with newcomers.

## What does not work

Going by idle time would let a stranger keep its place with a request now and then.

## Test

`TestOnlyAStrangerWhoseTimeIsUpMakesWay`, `TestAStrangerWithManyCallsLeavesHalfToOthers` and `TestStrangersMakeWayAndThoseWithACommitOrATokenDoNot` fail without it. The script is `test/known/fixed/idle-strangers-keep-every-connection.py`.

## Cost

A lock as each connection opens and closes, and an atomic load for each read and request. A limit may be passed by 16 for a moment. At the limit, a gateway that has only been refused may have to connect again.
