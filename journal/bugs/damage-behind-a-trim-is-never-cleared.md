# Damage to a trimmed record was never cleared

It was found by a black-box test by a model that had not written the code.

## How it showed

A validator reported one damaged entry for good, and could not take the lead.

## Cause

The entry lay behind the trim point, in a file that the peers had deleted.

## Fix

If no peer mends such an entry, and the checkpoint and the sealed IDs cover it, the validator gives it up. It tells its peers that its log starts after it. `weir vouch` and `weir recover` pass over it too.

## Test

`TestDamageBehindATrimIsGivenUpIfNoPeerCanMendIt` and `test/known/fixed/damage-behind-a-trim-is-never-cleared.py`.

## Cost

None.
