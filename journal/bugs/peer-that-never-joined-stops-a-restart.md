# A peer that never joined stopped a restart, with no warning (open)

It was found by a black-box test by a model that had not written the code.

## How it showed

A configuration listed a validator that had never run. After a power cut the cluster waited for it, and nothing had said that it would.

## Cause

That wait is the price of [former-members-ignore-the-peers-in-their-files](former-members-ignore-the-peers-in-their-files.md). It showed only once it had begun.

## Fix

The wait stays. While the cluster works, `weir status` names such a peer and the validators that list it, and so do a metric and an alert.

## Test

`TestAPeerThatWasNeverAddedHoldsAnElectionOnlyWhileItIsAway` covers the warning. A warning is no fix, and `test/known/bugs/peer-that-never-joined-stops-a-restart.py` still shows the stall.

## What was tried

A folder could note the names that it saw in its configuration while it was current, and not wait for those. But then every snapshot from between the listing and the joining could fork the log again.

## Cost

None.
