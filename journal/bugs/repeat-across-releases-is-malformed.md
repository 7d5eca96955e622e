# The repeat of a retention command through the other release was called malformed

It was found by a black-box test by a model that had not written the code.

## How it showed

During an upgrade from 0.2.0, a command took effect through one release, and the same bytes and ticket got `malformed` through the other.

## Cause

A repeat is known by the digest of its stored text, and 0.2.0 leaves a limit of zero out of that.

## Fix

Below level 3, where both mean the same, a validator stores the text that 0.2.0 would. Later it does so only for a ticket that has run with that text. Such a command goes without its token's hash, so it cannot run at level 3, where it would keep the limit.

## Test

`TestARepeatThroughTheOtherReleaseGetsTheFirstAnswer`, which failed before the fix.

## What was tried

Comparing the meaning and not the text would change `State.Apply`, and validators of 0.2.0 would still compare the text.

## Cost

A command that crosses the rise of the level must be repeated.
