# A validator that is removed under load reported a backlog for ever

Found by a black-box test by a model that had not written the code. Release 0.5.0 has it too.

## How it showed

A follower was removed under load and left running. `weir status` then said "68 unresolved" for as long as it ran, and the reported sum could pass the bound.

## Cause

The leader closes a removed member's session, so its writes in flight count as unresolved. Only a new session cleared that count, and a removed validator never gets one.

## Fix

A validator with no session drops the count once it knows of its removal. Its answers to those writes stay `unknown`. One that is cut off before it learns of its removal still reports them.

## Tests

`TestOnlyARemovalEndsWhatIsUnresolvedWithoutALeader` fails without the fix. The script of this name shows it on real processes.
