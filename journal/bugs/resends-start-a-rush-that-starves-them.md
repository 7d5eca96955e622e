# Resends started a rush that starved their own lookups

Found by CI, in `TestTheChangelogsStepsUpgradeAnOverloadedCluster`.

## How it showed

After a restore, that test sends all its 137,000 writes again, which takes two to four seconds. Once about half were unanswered after a minute, and the first of those had last been refused with `over_capacity`.

## Cause

Resends that meet the end of the credit were reported as starved demand, although those that are taken are withdrawn from it. A few tenths of a second of that made the leader declare a rush. In a rush, lookups may read a thirty-second of what the log takes, and the log was taking nothing. So they got the floor of 32 KiB a second, which needs ten calm seconds to lift. The refused resends came back by the hundred thousand, and could start the next rush.

We repeated only the restore and the resend, with the controller's state logged.

| Build | Index | Rush | Seconds for 135,000 resends |
| --- | --- | --- | --- |
| Before | In the page cache | None, in 35 rounds | 2 to 4 |
| Before | In the page cache | By itself, for half a second, in 1 round | 21 |
| Before | Dropped from the cache | None forced, in 12 rounds | 5 to 14 |
| Before | Dropped from the cache | One was forced at the start, in 6 rounds | 19 to 20 |
| After | Dropped from the cache | One was forced at the start, in 9 rounds on four crowded cores | 8 to 16 |

We never saw a whole minute again. By these figures that takes three or four such rushes in a row, or one that lasts.

## Wrong guesses

- That a pause of the leader left a stage's rate at its floor. Eighteen rounds with a paused validator were no slower.
- That the disks' gauge had sunk on tiny syncs. After a restore it read 80 MB a second or more.
- That the leader's account of writes that are set aside leaks. Its backlog was empty after each slow round that we logged.

## Options

| Option | Verdict |
| --- | --- |
| **Ration the disk only once a rush has committed something** | Chosen. It holds whatever started the rush. |
| Count no refused repeat as demand, unless the cores or the ceiling are strained | Built in `b7eeee74`, and undone. With no rush nobody is held to a share, so on slow disks a flood of resends kept the credit full. A model that had not written the code saw 22 to 31% of light gateways' writes refused, against 0.5%. |
| Ration only while much of the capacity is in use | Not built. Where lookups have taken the disk, little commits, so it would lift the ration just when it is needed. |

## Cost

None was seen. Resends still start a rush, and once that has committed any new write, their lookups are rationed until ten seconds after it. The figure for after the fix had both changes, but its rush was forced.

## Test

`TestARushNeedsTheDiskOnlyOnceItHasCommitted` fails without the fix.
