# A validator said that it was ready while writes waited for rejoins

It was found by a review, and again by a black-box test, by models that had not written the code.

## How it showed

After a restore, `/readyz` gave 200 and `weir status` exited with 0, while every write was refused with `catching_up`.

## Cause

Being ready meant having a session with the leader, whatever its grants said.

## Fix

A grant that stops writes for that reason makes the validator not ready.

## Test

`TestARestoredClusterCommitsOnlyOnAMajorityOfItsValidators`, which fails without the fix.

## What was tried

Nothing else.

## Cost

None. With no validator ready, the shipped proxies still pass reads on.
