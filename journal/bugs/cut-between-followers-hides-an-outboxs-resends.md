# A cut between two followers hid that an outbox was sending its voids again

Found by a black-box test by a model that had not written the code.

## How it showed

After a restore and in a rush, each outbox talked to another follower, and the link between those was cut. One paid a transfer that had been answered `cancelled`, while the other had thousands of voids left.

## Cause

A validator sent an outbox's notice only to its direct peers. A check-in proves only that its validator reaches the leader.

## Fix

The leader passes on each notice that is new to it.

## Test

`TestTheLeaderPassesANoticeOnOnce`. The script is `test/known/fixed/cut-between-followers-hides-an-outboxs-resends.py`.

## What else was weighed or tried

If every validator passed notices on, each would cross every link.

## Cost

Each notice is sent twice, and only after a restore.
