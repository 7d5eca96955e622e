# A forked voter brought back the lost branch's members

It was found by a black-box test by a model that had not written the code.

## How it showed

A vouch gave up a branch in which a validator had been removed. When that branch's holder came back, every validator took its members, and it could not rejoin even when emptied.

## Cause

A pulse's roster was learnt before its sender was checked for a fork. The pulse for a removed validator held nothing that could be checked.

## Fix

The check comes first, and that pulse now names the last entry in its sender's state.

## Test

`TestNobodyBelievesTheMembersOfALostBranch` and `test/known/fixed/forked-voter-brings-back-its-members.py`.

## What was tried

`dropForeignRoster` stays, since an empty validator can still pass on a roster that it has no means to judge.

## Cost

None.
