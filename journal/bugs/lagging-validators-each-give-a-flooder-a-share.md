# Each validator that was behind gave a flooder a share

Found by a black-box test by a model that had not written the code.

## How it showed

With four of nine validators behind on slower disks, a gateway that ignored hints got 4.2 times an obedient one's share.

## Cause

An ingress charges gateways from its own log. While that was behind, it charged only the writes that had entered there, and so gave each gateway a whole share of its own.

## The fix

Such an ingress says so in its reports. The leader's grants to it then list who has committed through the other sessions, and it charges those. A flooder now got 1.0 shares in one run, and 1.4 to 1.6 in four on an overloaded host. A leader or ingress of an earlier release ignores the new fields, and behaves as before.

## What else was considered

`TestAnIngressThatIsBehindGivesAFlooderNoShareOfItsOwn` and `TestAnIngressThatIsBehindIsToldWhoCommittedThroughTheOthers` each fail without their half of the fix.

## What it cost

Dividing the share among those that are behind would starve a gateway that uses only one of them. Charging from the late log would charge in bursts, and for an old load. We tried neither.

## Tests

A few bytes for each run of one gateway's writes, to each validator that is behind. A grant lists at most 2,048 runs, and the rest go uncharged there. The script of this name shows it on real processes.
