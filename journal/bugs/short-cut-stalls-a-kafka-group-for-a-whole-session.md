# A cut of three seconds stalled a Kafka group for a whole session

Found by a black-box test by a model that had not written the code. 0.5.0 did not show it.

## How it showed

A follower that coordinated groups was cut off for less than a lease. Some of them then got no record for 45 s, with no error.

## Cause

During the cut, members were sent to another validator, which called their IDs unknown. They joined the old coordinator under new IDs once it was back, and its rebalance waited for the old ones.

## Fix

A validator that lacks the group holds a member's request while an absent one has the leases. If that one returns, the answer is `NOT_COORDINATOR`, and the member keeps its ID. If the leases run out, the ID is unknown.

## Test

`TestAMemberKeepsItsIDUnlessItsCoordinatorHasLostTheLeases`, and the script of this name.

## What else was weighed or tried

To say `NOT_COORDINATOR` at once would add up to a heartbeat's interval to each takeover from a dead validator.

## Cost

Such a request takes a barrier, and can wait for 7 s, as a join does.
