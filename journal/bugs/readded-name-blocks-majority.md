# Two of three voters stayed without a leader after a name was used again

Found by a black-box test by a model that had not written the code.

## How it showed

v3 was removed, and added again while v2 was down. Then v1 died and v2 returned. v2 and v3 were a majority, and elected nobody.

## Cause

v2 had applied the removal and missed the addition, so it ignored all that v3 sent. Only another member could have told it.

## Fix

The leader gives no ticket for adding a removed name unless every voter is in reach and current. It says which is not, and that a new name will do. A voter that goes down in the moment between the ticket and the commit is dealt with in [a later entry](voter-misses-a-name-added-again.md).

## Test

`TestARemovedNameIsNotAddedAgainWhileAVoterIsAway`, in the simulation, which failed without the fix.

## What else was weighed

Believing the removed name's own list of members would let a leaked key back in during any outage. Never allowing a name again would take away more than is needed.

## Cost

While a voter is away, a new validator needs a name that was never removed.
