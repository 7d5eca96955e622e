# Figures of 0.3.0

These figures stood in the manual until 0.5.0. "This release" means 0.3.0. [The method](#method) defines each figure.

## The whole month-end

`month-end-full.yaml` and `month-end-full-json.yaml` offer 90,000 writes a second for forty minutes, and then 25,000, here for two minutes. Each column is one valid run on nine separate 4-core virtual machines, with Ed25519, the seed 9600 and `weir retention --max-bytes 1GiB`.
The disks were real, with ext4 and no journal, and were capped at 11 MiB/s. Gateways sent single HTTP writes from [five or eight more machines](../docs/scenarios.md), each with one proxy. The hosts are shared, and the network's tunnels and the kernel took about one core of each validator's machine.

| Figure | Random payloads | JSON transfers |
| --- | --- | --- |
| Stored bytes a record | 241 | 114 |
| Goodput | **46,934** | **90,009** |
| Goodput in the worst minute | 46,764 | 89,695 |
| p50, p99 and p99.9, ms | 61, 111 and 137 | 67, 139 and 203 |
| Light first tries | 0.999 | 0.997 |
| Writes in the outboxes when the rush ended | 103 million | 1,849 |
| Time until the outboxes are empty | **79 minutes**, extrapolated | **At once** |
| Cores used by the leader, and by a typical follower | 0.9 and 0.6 | 1.5 and 1.0 |
| Peak memory of the leader, and of the worst follower, MiB | 257 and 221 | 300 and 258 |

No promise broke, and the leader never changed. With random payloads all 119 million writes were checked, though a follower's machine was lost after the rush.
With JSON, each load machine checked its own writes against the log. The readers of six of the eight fell behind the retention, and missed 8% to 70% of the log, so about a third of the writes went unchecked. That run was made before [late readers](../docs/api.md) were given the time to catch up.
The JSON figure needs a leader whose host gives it all its cores. [On a slower machine](refusal-by-rank.md), the leader is the limit.

### With two cores

These rushes lasted 30 s, with random payloads and seeds from 9601. The set-up was otherwise the same.

| Each validator has | Goodput | p99, ms | p99 in the onset, ms |
| --- | --- | --- | --- |
| Two cores of a 4-core machine | 47,152 (47,140) | 116 (125) | 360 (418) |
| A whole 2-core machine | 28,083 (27,464) | 291 (311) | 385 (389) |

The [sizing rule](../docs/overload.md) asks for 1.7 free cores at this load. The tunnels, the kernel and the host left the leader of the 2-core machines about 0.7.

## A one-minute rush

`month-end.yaml` offers 25,000 writes a second, here for 10 s, and then 90,000 for a minute. Gateways keep what is refused, and obey hints. The baseline is the project's first whole cluster.

| Figure | This release | Release 0.2.0 | Baseline (`f28009c`) |
| --- | --- | --- | --- |
| Goodput in the rush | 44,873 (44,867) | 43,164 (41,591) | 43,144 (42,935) |
| p99 in the rush, ms | 82 (82) | 94 (95) | 141 (152) |
| p99.9 in the rush, ms | 88 (88) | 112 (117) | 164 (174) |
| Refusal p99 in the rush, ms | 8.0 (8.0) | 5.2 (6.2) | 11.9 (24) |
| Light first tries | 1.000 (1.000) | 1.000 (1.000) | 1.000 (0.999) |
| Accepted on return after a hint | 0.98 (0.98) | 0.98 (0.98) | 0.99 (0.99) |
| p99 in the onset, ms | 112 (139) | 128 (154) | 85 (93) |
| p99 at normal load, ms | 15.0 (15.2) | 22 (30) | 17.2 (19.7) |
| Longest gap, ms | 34 (41) | 46 (67) | 76 (79) |
| The cluster's CPU time, s | 269 (270) | 556 (563) | 514 (519) |
| CPU time a commit, µs | 91.5 (91.9) | 195.8 (205.2) | 181.6 (181.8) |
| A validator's peak memory, MiB | 210 (212) | 343 (349) | 255 (260) |

Payloads are random and average 160 bytes, and a record takes 238 bytes as stored. So the disk's limit is 48,500 writes a second, and the goodput is 93% of that.
Waits are longer in the onset, because the cluster first treats it as [a burst](../docs/overload.md).
Refusals are slower than in 0.2.0, here and in most rushes below. In the onset, fewer writes are accepted on return: 0.70 (0.67) against 0.87 (0.86).

Weir compresses each batch, so the same disk takes more records that compress. In 20 s of `month-end-json.yaml`, a JSON transfer took 109 bytes as stored, and the cluster kept up with the whole rush. Goodput was 90,154 (89,996) at a p99 of 73 (79) ms, for 80.9 (84.5) µs of CPU time a commit.

## Other disks

The disk decides how much of the rush the cluster takes, and no setting needs to change. The first row is `slow-sync.yaml`. The others are `sync-only.yaml`, which uses gRPC and no proxies, on disks with no modelled limit on bytes.

| Disk, and length of the rush | Goodput | p99, ms | 0.2.0's goodput | 0.2.0's p99, ms |
| --- | --- | --- | --- | --- |
| 25 ms syncs at 11 MiB/s, for 12 s after an onset of 4 s | 35,786 (35,444) | 315 (324) | 33,898 (33,162) | 336 (340) |
| 50 ms syncs, for 8 s | 90,722 (90,353) | 168 (172) | 90,012 (89,884) | 166 (205) |
| 33 syncs a second, for 8 s | 90,028 (89,955) | 59 (95) | 89,699 (89,368) | 93 (94) |
| The machine's own, for 6 s after an onset of 2 s | 90,077 (90,006) | 17.2 (17.9) | 89,997 (89,962) | 25 (26) |

At 33 syncs a second, one run of this release refused writes needlessly in the onset. It took 56,432 a second there, and light first tries were 0.802 while it caught up. Release 0.2.0 took at least 89,035. With 50 ms syncs, the onset's goodput is lower too: 86,829 (86,298) against 88,258 (87,986).

## Trading goodput for shorter waits

Each row is 10 s of the month-end's rush, with another `--target-delay` for the validators.

| Target | Goodput | p50, ms | p99, ms | p99 in the onset, ms |
| --- | --- | --- | --- | --- |
| 55 ms | 42,110 (42,067) | 36 (37) | 47 (47) | 70 (86) |
| 70 ms | 43,354 (43,239) | 46 (46) | 57 (57) | 104 (184) |
| 150 ms | 45,808 (45,780) | 90 (91) | 114 (114) | 248 (283) |

## A few heavy gateways

These gateways use gRPC and no proxies. In the first four rows their rates are equal, and each row measures 15 s, or 12 s for the first.

| Who makes the overload | Goodput | p99, ms | Refusal p99, ms |
| --- | --- | --- | --- |
| One gateway | 45,522 (45,239) | 86 (86) | 9.3 (17.2) |
| Three gateways | 45,758 (45,677) | 91 (91) | 10.6 (11.4) |
| Eight | 45,691 (45,594) | 86 (86) | 6.4 (10.5) |
| 200 | 45,591 (45,590) | 78 (78) | 2.3 (2.4) |
| One that is left draining its outbox after a rush | 45,133 (45,107) | 80 (80) | 6.8 (10.8) |

## Other loads

| Scenario | What is measured | Goodput | p99, ms | Light first tries | 0.2.0's goodput | 0.2.0's p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `big-and-tiny` | 15 s of 256 KiB writes among small ones, over gRPC | 17,258 (17,086) | 156 (174) | 0.984 (0.979) | 16,139 (16,088) | 156 (156) |
| `bursts` | 10 s of rush, with half the load at the top of each second | 43,606 (43,428) | 438 (467) | 0.900 (0.896) | 41,840 (41,098) | 401 (541) |
|  | The onset of 4 s before that | 43,528 (43,431) | 664 (827) | 0.679 (0.633) | 39,508 (39,436) | 942 (975) |
| `flood-10x` | 10 s at 115,000 a second, on a quarter of the disk | 11,132 (11,118) | 118 (126) | None is light | 10,742 (10,716) | 124 (125) |
| `changing-disk` | 8 s at a quarter of the speed | 11,551 (11,536) | 549 (557) | None is light | 10,980 (10,908) | 557 (565) |
|  | 8 s after the disks recover | 40,718 (40,168) | 94 (113) | 0.500 (0.498) | 41,788 (41,483) | 105 (106) |
|  | 6 s after they gain a half | 64,804 (64,693) | 83 (89) | 0.446 (0.444) | 62,293 (62,142) | 95 (105) |

These are worse than in 0.2.0:

- `bursts`: the rush's p99, and its median wait, 158 (166) ms against 88 (168).
- `flood-10x`: the onset's p99, 307 (319) ms against 244 (248).
- `changing-disk`: the longest gap, 366 (369) ms against 234 (235). After recovery, goodput is lower, and light first tries are 0.500 (0.498) against 0.533 (0.528).

## Faults in a rush

In `failover.yaml`, gateways drop what is refused. Its faults were replaced with one that lasts 3 s.

| Fault | Release | Goodput | p99, ms | Light first tries | Longest gap, ms | Unknown outcomes a second |
| --- | --- | --- | --- | --- | --- | --- |
| The leader is killed, in 12 s of rush | This one | 44,106 (44,070) | 81 (81) | 0.990 (0.989) | 79 (83) | 320 (374) |
| The leader freezes, in 10 s of rush | This one | 42,474 (42,164) | 80 (84) | 0.955 (0.954) | 346 (349) | 1,681 (1,700) |
| | 0.2.0 | 40,655 (40,627) | 109 (112) | 0.946 (0.945) | 447 (449) | 1,575 (1,593) |

A freeze leaves more outcomes unknown than in 0.2.0.

In `lull-in-a-rush.yaml`, every proxy was killed for 4 s, after 15 s of rush. From 2 s to 10 s after their return, goodput was 44,090 (44,068) at a p99 of 84 (86) ms, and nothing timed out. Light first tries were only 0.656 (0.650).

## Validators with one core

Three validators of `d2ce9ef` each had one core of a separate machine, and checked Ed25519 signatures. Eight more machines ran `one-core.yaml`, a flood of 360,000 writes a second, through 8 or 16 proxies. All nine runs were valid.
The table gives goodput after the flood's first 10 s, as a part of the best phase before it, which was 17,500 to 27,200 a second.

| Proxy | Over the flood | In its worst second |
| --- | --- | --- |
| nginx | 89% (83%) | 67% (43%) |
| HAProxy | 98% (92%) | 70% (68%) |
| The lab's own | 100% (91%) | 65% (62%) |

The machines' speed varied, and each load machine also read the whole log.
Adding 60,000 forgeries a second to 10,000 genuine writes left under 500, in [two runs that were not valid](short-of-cores.md#not-solved).

## How the bytes spread

A leader that would save over 128 MiB/s by it sends each entry to one follower, in turn, which passes it to the rest. On nine validators that starts at 77,000 writes a second.
Each validator then sends about one copy of the log. A follower asks the leader for an entry that is 40 ms late. There is nothing to set. [The journal](spreading-the-bytes.md) has the design.

[`steady.yaml`](../scenarios/steady.yaml) measures batched writes on separate machines. It was [last run on release 0.2.0](figures-of-0.2.0.md#batched-writes-on-nine-machines).

```sh
weir init --lab v1=HOST1 ... v9=HOST9     # then start them, as in deployment.md
weir found --lab --signatures synthetic
weir retention --max-bytes 1GiB
weir bench scenarios/steady.yaml --profile profile.yaml --part 1/3 --start-at TIME --report part1.json   # on each load machine
weir bench merge part*.json --report whole.json
```

## Every operation

`go run ./test/timings` starts three validators and times each operation through HTTP, gRPC, both clients, an edge, an outbox and the command line. [The benchmarks](../test/benchmarks.md#every-operation) have its table.

## Method

Unless a section says otherwise, the build is `d2ce9ef`, with default settings and synthetic signatures. The release differs from it only by [one mend of `weir retention`](release-check.md#after-the-freeze). Nine validators and 35,000 gateways share one 32-core AMD EPYC virtual machine, and gateways send single writes over HTTP, through four proxies.
Each validator has the **reference disk**, a model on which a sync takes 2 ms plus its bytes at 11 MiB/s. A rush offers 90,000 writes a second. Its first 3 s are the **onset**, which is counted apart.

**Goodput** is the distinct writes a second that are acknowledged within a second. The **p99** is the wait that 99% of them stay under. **Light first tries** is the fraction of [light gateways'](../docs/glossary.md) writes that get in at the first attempt. [Scenarios](../docs/scenarios.md) defines the rest.

A cell is the median of three runs, with the worst in brackets. The seeds were 9500 to 9502, unless given. On the one machine every run was valid, every answer was checked, and no run broke a promise.

To repeat a figure, copy its scenario and shorten the phases as its section says. `--binary` lets this build's bench drive release 0.2.0 (`62ed64f`), which is how they were compared, in alternating runs. That release's bench drove the baseline.

```sh
weir bench scenarios/month-end.yaml --seed 9500 --report out.json --plot out.svg
```
