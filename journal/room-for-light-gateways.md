# Room for light and urgent gateways

**Problem.** The cut protects light gateways only while the queue is under its hard limit. Three things take it past that: a capped disk that looked four times as fast as it is, a burst that turns out to be a rush, and a few very large writes. Everybody was then refused until the queue had drained.

## A little more room, for those who are far lighter

| Option | Light first tries in a flood's first second, on capped disks | Cost |
| --- | --- | --- |
| As it was | 65% | |
| The limit follows the queue, 40% above it, and falls only as commits drain it | 100% | In a tenfold flood of like gateways, the first second's p99 rose from 265 to 336 ms. |
| That room only for gateways at half the mean use | 95% | The same flood still filled it: 430 ms. |
| **Only at a sixteenth of the mean use** | 86% | None found |

These are one to three seeds of the model in `test/rush`. We first took the mean over 8,192 writes, which is 25 ms at the peak and minutes on a slow disk. It is now over the bytes of about 0.1 s.

With room for one large write at each validator besides, light gateways in a rush of 250 kB writes got 96% to 100% in, in five runs of real processes. They had got about 90%.

## After a lull

Gateways that bring a rush back have written nothing lately, so their first writes rank below those of a steady light gateway. [Demoting them](bugs/open-bugs-of-overload.md#light-gateways-are-refused-after-a-lull) had harmed other rushes. So for a rush's first two seconds we promote those who were already writing a little.

Giving them up to a fifth of the rate mended the lull, and broke nine tests of the model. At month-end such gateways are the rush, and they took the urgent ones' room too. Now they are spared only while all of them together ask for under a fifth. On real processes, light first tries in the three seconds after a lull rose from 83% to 85%, to 98% to 100%.

## Urgent senders need no class of their own

A weight divides a gateway's use, and so lowers its rank. Five gateways that need two thirds of the disk, beside 4,000 flooders, are safe in a steady flood with a weight of 4,000. As a flood begins the flooders have no use yet, so it takes a weight of a million to stay below them.

`scenarios/urgent.yaml`, with three validators, gave the five 100% at the first try as the flood began, and 99.97% when they began in the middle of it. The flooders got the remaining 15,000 a second, and the disk was 92% used. A class would add a stored field, a command and a level, and gain nothing.
