# The ingress by the batch

**Problem.** On fast disks the ingress's one lock was held for three quarters of the time, and the applier waited for it at every entry. So more load gave less goodput: 1,428,000 a second when 2,250,000 were offered, and 1,056,000 when 3,200,000 were. Everything for a write happened under that lock: two judgements, its hint, three probes of the maps of attempts, its copy, its result and its charge. Bundles also needed a unit of many writes that no step may split.

This replaces the ingress's part of [the write path in stages](the-write-path-in-stages.md), and `base/serial` with it.

## What it is now

- **A candidate is the writes under one signature.** A bundle is judged, verified, remembered, forwarded and charged as one write, by the code that does so for a single one.
- **Attempts are in a flat table** of 8 MiB, with no lock. A key takes one line of the cache, and entries go stale instead of being cleared.
- **Each gateway's bucket has its own lock,** in the same line of the cache. A request is judged between steps, by a *fork* of the gate and a copy of the credit. A run of one gateway's writes takes one lock.
- **A step only takes room under the ceiling, copies finished rows, or settles receipts.** So a plain mutex serves.
- **The applier posts its charges,** and whoever next needs the gate applies them.
- **The index is asked once** of each candidate, and of a bundle's first ID only.

Shares are still exact, and so is the ceiling. Credit may be passed by the requests that are judged at the same moment, which is at most one for each core.

## What each change gained

`BenchmarkTheIngress` gives these wall times for a write, in nanoseconds. It ran on a crowded Xeon, so only large differences count.

| Build | Refused: 1, 4 and 8 threads | Committed: 4 and 8 threads |
| --- | --- | --- |
| Thin steps under one lock | 724, 416, 448 | 688, 701 |
| A lock for each gateway | 557, 172, 104 | 638, 445 |

These are from profiles of `loop-limit` with 3,600,000 offered, on three validators of 8 threads and a 32-thread EPYC. The host withheld cores in most runs, so we compare CPU time, and give the goodput of each build's calmest run.

| Build | The lock's CPU time, of one core | For each offered write, ns | Goodput, thousands |
| --- | --- | --- | --- |
| The flat table (`2623f305`) | 62% | 520 | 985 |
| Thin steps (`8c444fa6`) | 49%, with more accepted | 410 | 1,507 |
| A lock for each gateway (`085ea1d2`) | 17% | 140 | 1,549 |

Cutting a write's four usual fields without the scanner took its parsing from 90 ns to 55.

## Bundles

| Choice | Without it |
| --- | --- |
| A bundle is charged as one write, by the log, by its receipt, and in the leader's word to an ingress that is behind. | A debt is capped at the last write's size. With a share of 2,400 writes, bundles of 16 got 4,576, and bundles of 256 got 73,216. |
| A bundle with a new first ID is charged to its gateway even if it proves partly known. | Such bundles were charged to the bucket of repeats and judged by the other, so they had no limit. |
| Many bundled writes wait for one turn at the cores. | Their hashing took no turn, and no queue showed it. A quarter of `peak-bundles` was limited by its disks, and gave 422, 555 and 558 thousand without the turn, and 510, 593 and 569 with it. So it cost nothing there. Its gain on full cores was not measured. |
| One that needs most of a small ceiling reserves room, in writes as well as bytes. | Smaller writes would always keep it out. |

On a slow disk, three gateways that bundled got 1,137 a second each, three that did not got 1,116, and two with ordered bundles got 1,053.

## Wrong guesses

- **We expected thin steps to be enough.** But a judgement and its hint are 300 ns of plain arithmetic, with no part to remove. Refusals did not scale past one core.
- **A fork's clock stands still.** A goroutine that lost its core for 200 ms took another's later charge for a debt, and refused a gateway that was far under its share. The benchmark on one thread showed it. A fork now moves its clock up to a bucket's last charge.
- **Reading a bucket ahead of time** would race with its user, and leaves the locked instruction to wait for the line. `base/prefetch` asks for it with the processor's own hint.

## The ceiling at two million a second

In two runs of `peak-bundles` on separate machines, every ingress reached its ceiling in bytes at some time. That is 14.9 MB or 52,000 writes, since the default bound of 128 MiB is a fifth of a second's commits. A full ceiling refuses light gateways too, and only 96 to 98.6% of their first tries committed.

We tried keeping its last eighth for light gateways, in 32 simulated rushes with a small bound and a stall each second. With obedient wallets and stalls of 60 ms, first tries went from 99.76% to 100%. With stalls of 200 ms they gained half a point at most. With flooders one case gained five points, and one lost four. So it was removed. Something other than the ceiling refuses most of them there. A larger bound has not been tried on separate machines.

## What we did not build

- **A few shards of gates.** A request of many gateways would visit each, and two wallets would still share one.
- **Copying rows after the step,** into room reserved in a Forward. It saves one copy of about 30 ns. But a goroutine that lost its core would hold up every later Forward.
- **Columns from the request to the entry.** Making rows and cutting them again is about 2% of the CPU time. Forwards that are not packed need rows anyway.
- **Judging payloads to be noise by a sample.** It saves 2% with random payloads, and would miss the repeats among them.
- **Decoding links' messages in place.** That copy is 2%, and a fresh buffer for each message would cost about half of it again.

## What is full now

**The goal of 3,000,000 a second was not reached, nor a p99 of 100 ms.** These took turns on the EPYC, with new seeds and rushes of 10 s, and every promise held. The later build also has that day's changes to storage, spreading and flow control.

```sh
weir bench scenarios/loop-limit.yaml --binary PROGRAM --max-procs 8 --dir /dev/shm
```

| Scenario, and thousands offered | Build | Goodput, thousands | p99, ms | Light first tries | Most memory, MiB |
| --- | --- | --- | --- | --- | --- |
| `loop-limit`, 2,600 | `744a7fa4` | 1,212; 1,235; 1,228 | 193, 223, 217 | 55 to 59% | 1,100 |
| | `c114cf4b` | 1,990; 1,898; 1,957 | 291, 262, 533 | 87 to 88% | 1,378 |
| `many-gateways`, 2,250 | `744a7fa4` | 790; 1,175; 1,076 | 186, 139, 174 | 53 to 83% | 1,520 |
| | `c114cf4b` | 1,488; 1,672; 1,729 | 160, 199, 145 | 81 to 91% | 1,774 |

The later build's p99 in `loop-limit` is that of the rush's first second. The other seconds had 78 to 133 ms. One of them was traced, which costs a little.

**More load still lowers goodput.** Somewhat earlier, 2,600,000 offered gave 1,767,000 and 1,795,000, and 3,600,000 gave 1,549,000 and 1,449,000. The generator then took 11.5 of the machine's threads, in place of 9.6.

**The machine is full, and no one stage.** Only 5 of its 32 threads were idle, and no serial stage was much over half busy. A trace shows goroutines that are ready and wait for a core: in each second and validator, 2.0 s for those that `pause.Wake` wakes, 1.0 for workers, and 0.7 for those that the ingress's mutex wakes.

A commit takes 8.3 µs in all three validators together, so their 24 threads could do 2,900,000 with no idle moment and no refusal.

| Part | Of the validators' CPU time |
| --- | --- |
| Links and the log's writer | 22% |
| The applier and the index's upkeep | 15% |
| The ingress, but for signatures | 17% |
| Synthetic signatures | 11% |
| gRPC, parsing and answers | 9% |
| The loop | 7% |
| Packing | 5% |

A refusal costs about 0.9 µs, of which a third is the kernel's and gRPC's, and 0.14 the judgement.
