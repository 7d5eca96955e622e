# A name that returned kept the former CA

Found by a black-box test by a model that had not written the code.

## How it showed

A validator was removed, the CA was replaced, and the name returned by the manual's steps. It did not start. If it had been removed midway, it started, and trusted the CA that had been dropped.

## Cause

A change of the CA passes over removed names, and no step of a return replaced a bundle that existed.

## Fix

`weir init --add`, `weir certs renew` and `weir validator add` each write the present bundle for a removed name. The renewal's steps then copy that too.

## What else was weighed

Keeping removed names' bundles current would make folders again that the operator has deleted, and would not mend those that are stale already.

## Cost

An operator's own edits of that one bundle are lost, as at any change of the CA.

## Test

`TestANameThatReturnsTrustsOnlyThePresentCA` failed without the fix.
