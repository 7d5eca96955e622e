# A Kafka member kept its partitions after its token was disallowed

Found by a black-box test by a model that had not written the code.

## How it showed

After `weir consumer set --allow` had left its token out, a member kept its partition for 45 s and could commit nothing. No release had this.

## Cause

The new check of a consumer's tokens covered joins and commits, and nothing began a rebalance.

## Fix

A heartbeat makes the check too, by the local state, and drops a member that fails it.

## Test

`TestAMemberWhoseTokenIsNoLongerAllowedIsDropped`.

## Cost

Each heartbeat hashes its token once more.
