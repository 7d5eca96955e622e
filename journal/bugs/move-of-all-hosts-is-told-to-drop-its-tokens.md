# A planned move was told to drop its tokens

Found by a model that had not written the code, in an attempt to break [a fix](voter-that-missed-a-roll-votes-for-a-former-host.md).

## How it showed

All three folders were copied to new hosts, and two had their vouch. The cluster waited for the third, and each status named only `weir vouch --without`, which drops the tokens and suspends the keys.

## Cause

The wait is right, since all three originals still have their markers. But the status offered the plain vouch only for a copy with a longer log.

## Fix

It offers that first for every copy that the election waits for.

## Cost

When folders move to new hosts, each needs its vouch, where a majority used to be enough.

## Test

`TestTheStatusOffersThePlainVouchForACopyBesideAMovedVoter` failed without the fix.
