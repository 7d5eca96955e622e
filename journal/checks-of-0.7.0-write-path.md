# Checks of sealed IDs, the advice to leave, and the law for the wait

A model that had not written the code made these checks. It found no wrong answer, and two losses of speed.

## Stored IDs

Real validators took about 450,000 writes a second, with a retention of 32 to 128 MiB, so helpers wrote the sealed runs. Four gateways sent ordered bundles, and one sent single writes, random IDs and voids. The faults were kills, power cuts and full disks of one validator and of all, stops, wipes and starved hosts. Two runs began on 0.6.0, and were upgraded under load with a wipe in between. Only the second was made after the dense form had been taken out.

The log then had exactly the acknowledged writes, each at its own position and in its sender's order. Each validator led in turn, and got 20,000 old IDs with the same payload, with another, or as a void. The two upgraded runs repeated that after a backup and a restore. Every answer was right. Five validators that were starved in turn said `slow` in 930,000 ordered commits, and none was `unknown`. A build with the race detector, in which helpers began at 2,000 a second, reported nothing under the same faults.

## Entries that are not yet applied

`TestRegionsCatchUpOverThinLinesWhileLeadersChange` now crosses those with changes of leader. Two rules each keep a stale entry back: the asker wants a neighbour whose last entry is of the present term, and the neighbour gives only what matches its leader. With both undone, the test finds a record out of its place.

## Speed

These are `loop-limit.yaml`'s rush, three times each on a 32-core AMD EPYC. The first two rows ran in turn for 14 s. The rest ran in turn for 11 s, on a host that withheld more, so the two sets compare only roughly.

| Build | Goodput, thousands | p99, ms | Mean wait for checks, ms |
| --- | --- | --- | --- |
| `0f98b8de` | 1,730; 1,671; 1,653 | 123, 118, 137 | 3 |
| `f45f0e86`, with the law and the advice | 1,656; 1,373; 1,386 | 186, 170, 188 | 13 to 16 |
| The law gives its rate up sooner | 1,684; 1,642; 1,515 | 141, 172, 246 | 7 to 19 |
| **And no advice in a small cluster's rush** | 1,657; 1,701; 1,635 | 170, 291, 229 | 6 to 8 |
| The same, and a long wait sets no rate | 1,699; 1,632; 1,682 | 195, 170, 266 | 7 to 11 |

So the goodput is back, and the p99 is not shown to be. We did not find why checks still wait twice as long as they did. Light first tries were 80 to 90% in every row.

**[The advice](leaving-a-starved-host.md)** gives two validators the checks of three, and its measure begins after the checks, so it cannot see them queue. Among under seven voters, a validator no longer says `slow` in a rush.

**On `capped-lines.yaml`** the lines stall in the rush's first two seconds, and [the law](one-law-for-the-wait.md) took what committed then for the rate. That rose by a quarter a second, and was given up only at 1.3 times the best rate, which rose with it. It is now given up once the wait has been short for half a second. Goodput reached 14,000 a second in the fifth second at `0f98b8de`, in the fifth to ninth with the law, and now in the fourth to sixth.

## What remains

One restore of 34 million dense IDs had no majority of voters a minute after its start, on a crowded machine, and its logs were not kept. One of 45 million was whole in 28 s. A validator that was wiped under load took 25 and 40 s to be current.

In the model of `test/rush`, hosts that turn noisy in a rush, or calm again, give the same figures as before the law. So does a new leader on steady hosts. On crowded cores a new leader knows no usual wait, and allows for the one that it finds. The p99 then went from 153 and 179 ms to between 182 and 199, as without the law, and goodput swung by a third. Grants could carry the usual wait.
