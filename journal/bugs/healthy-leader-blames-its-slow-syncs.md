# A healthy leader blamed its disk when every disk's syncs took 2 s

Found by a full run of CI on quiet cores, and traced by a model that had not written the code. Release 0.6.0 has the rule.

## How it showed

`TestSlowSyncsEverywhereCauseNoElection` had two elections. Nine seconds after every disk had slowed, the leader handed over because "its disk is stalled", and no validator led for the next 19 s. In our repeats it did so once more, just as the disks recovered.

## Cause

A leader stays while `rank.Queue` explains its wait. That allowed two syncs for each turn at the disk, and two turns for a wait, with 0.5 s to spare. We logged every wait beside those limits, and found two things that the sum left out.

| Left out | Seen | The limit |
| --- | --- | --- |
| The sync's own bytes, which took 0.53 to 0.58 s. It is sized by the shortest recent sync, which holds next to none. | Turns of 4.46 to 4.53 s | 4.52 s |
| The gauge's bare sync, which is a third turn between the other two | Waits of 8.5 to 12.1 s | 8.5 s |

Of about 50 traced runs, three passed a limit while the disk looked stalled beside the others, and seven more came within 0.12 s of one. The times of the first failure fit the first row: syncs of 2.02 and 2.53 s, and then 4.52 s of a third. An earlier trace had shown 4.56 s, and we had blamed crowded cores.

## Fix

A turn is now two syncs and the time of its bytes, and a wait is three turns. In the same traces the nearest approach is then 0.54 s, which is left for upkeep's bytes and the host's pauses.

| Option | Verdict |
| --- | --- |
| A second to spare, in place of 0.5 | It delays every handover on fast disks, and does nothing for the third turn. |
| Allow all the time that the gauge expects for the bytes | A disk that alone is slow with its bytes would excuse itself. |
| Allow that time up to the others' delay | It did as well as the choice, but bounds less. |
| **Allow it up to one more sync** | Chosen. |

## What it costs

These are simulated, with three validators. The second row had the third option's limit. A hung leader is timed on 24 seeds.

| Case | Before | After |
| --- | --- | --- |
| Seeds in which a healthy leader blamed its disk, at 512 KiB a second | 5 of 200 | 0 of 200 |
| The same at 110 KB a second | 11 of 60 | 1 of 60 |
| A hung leader beside syncs of 10 ms | 1.4 to 1.6 s | The same |
| Beside syncs of 200 ms | 1.8 to 3.2 s | 1.9 to 3.2 s |
| Beside syncs of 600 ms | 2.8 to 6.3 s, with 6 over 5 s | 2.8 to 6.4 s, with 8 over 5 s |

The last row was [a known issue](../../docs/known-issues.md) already. In the one seed that is left, the disks had recovered, and the leader's log then waited 1.5 s, probably behind upkeep that had been put off.

## Test

`TestAQueueAllowsForBytesAndForABareSync` has both waits, and failed for each without the fix. It also holds that a hung sync, and a disk that alone is slow, are still not excused.
