# Checks of handovers, stops and spread bodies

A model that had not written the code made these checks, on a shared machine unless it says otherwise. It found no write that was lost, doubled, misordered or wrongly answered.

## What it tried

- A separate checker recorded all that its clients sent and got, and held that against each promise. Its six runs had every kind of fault, old disks, new epochs and a rolling upgrade from 0.6.0. It caught all 55 errors that were planted in its records. Six more runs after the fixes below held too.
- Seventeen random scenarios of `weir bench` had a fault every two seconds of an overload, some in the midst of a handover. They mixed ordered senders, bundles, resends, edges and a small bound. Six ran under the race detector. In six others, with no bundles, validators changed between 0.6.0 and this build as they restarted. In two, a move of the lead was rejected because the next had overtaken it.
- `TestSeeds` passed 1,300 new seeds, and the tests of bundles 100.
- It read how a follower makes an entry of a body. A place names the origin, the body's number and its checksum, and the leader compares the bytes. It saw no way to another entry, through a change of leader or a restart.
- It read what ends a write stream with `no_leader`. That comes only after every answer, in 0.6.0 too, and a client that does not read gets another status.

## A hold passed for a slow stage

Ingresses reported the age of their held writes as a stage's queue. After about 100 ms of that, the old leader took the rate of commits for that stage's capacity, and passed it on. Four of seven successors began from 5 to 25% of the true rate. A hold now counts as no wait.

| Seven handovers in a rush of 37,000 a second, each to a voter that had just restarted; one run each | Before | After |
| --- | --- | --- |
| The worst second | 13,980 | 27,275 |
| Seconds unavailable | 8 | 0 |

Such a successor still refuses some ordered writes with `lookups_busy`, and a few dozen are then `unknown`, since another attempt is under way.

## Slack was taken again at each handover

A leader passed on its rate before slack, but no more than the disks' present one. Under slack that reads about 12% lower, and each successor took its slack from it. Two handovers left 79, 68 and 65% of the goodput. Without that limit it stays at 79%.

## A registration moved the lead

On separate machines a leader gave way while it registered a million gateways. With no write waiting, spikes were excused, but a standing queue was not, and a loop that is always busy looks like one. A simulated leader with such pauses gave way too. A queue is now excused while the log gains only large commands. The run on separate machines has not been repeated.

## The second fall after a power cut

We logged who uses each disk. Once the fair rate lapses, every validator takes that for spare time, and its upkeep reads the log, which is now cold. The smallest read is a whole entry of the rush, about 256 KiB. On the scaled disks of 1.8 MiB/s that holds the disk for 140 ms, and a majority do it at once. 0.6.0 falls in the same way. It is still open: the validators would have to take turns at those reads.

At the full scale, on a machine that ran nothing else, no run lost availability a second time. One validator of nine had been wiped just before.

| Three runs each | Seconds unavailable |
| --- | --- |
| `744a7fa4` | 4, 6, and 22 to the end of a run whose host was busy |
| `712082c3` | 7, 8, and 9 on a busy host |

In the two calm runs the new build had its leader one and two seconds later. We did not trace that.

## The test of lossy links

The simulated chance of a stall had been raised from 1% to 3% and then to 6%, and the test fails at both of the first two. So it shows less than the script that it replaced, which loses real packets. That script is back, unchanged. It passed three runs of three, and one more with 2% lost in place of 5%.
