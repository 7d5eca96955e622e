# Any read token could remove a Kafka group's static member

Found by a black-box test by a model that had not written the code.

## How it showed

A token that the consumer did not allow sent LeaveGroup with a member's instance ID. The member then got its ten records again.

## Cause

LeaveGroup checked no token. A member's own ID is a secret, but an instance ID is often a host's name.

## Fix

To name a member by its instance needs a token that may work the consumer, checked after a barrier.

## What else was weighed or tried

To check every LeaveGroup would keep a member whose token was disallowed in its group until its session ended.

## Cost

One barrier for such a request.

## Where else it was looked for

A join and a commit check the token. A sync and a heartbeat act only on the member's own ID.

## Test

`TestOnlyATokenThatMayWorkAConsumerRemovesItsStaticMember`.
