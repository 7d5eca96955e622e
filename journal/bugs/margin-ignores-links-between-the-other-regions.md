# The status said that a region could stop while it alone linked the others

Found by a black-box test by a model that had not written the code.

## How it showed

With the link between ams and lon cut, `weir validator wait fra` said that fra might stop. Once it had, nothing committed.

## Cause

`Status.Spares` counted the voters that one validator saw as current, and never asked whether they reached each other.

## Fix

Each pulse names the voters with which its sender has no working link. A loss is spared only if one remaining current voter has links to a majority. The command, the status, `/sparez` and the alert's metric all use that function, and the margin names the missing links. A validator of an earlier release names none, so a link between two of those is still taken to work.

## Test

`TestAVoterMayNotStopWhileItAloneLinksTheOthers`.

## Cost

A pulse has one more field, which is empty in a whole cluster.
