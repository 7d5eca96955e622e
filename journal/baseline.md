# The baseline

Commit `f28009c`, tagged `baseline`, is the first that had a whole cluster, the lab, the README and CI together. Later versions are measured against it.

Each table is one fresh 32-core virtual machine, with the runs in the order shown and seeds 91 to 93. Each build ran its own load generator. Every run was valid, with no violation and no leader change, and drained within 0.1 s.
"Waited" is the seconds that the machine's cores spent waiting for their host.

## `month-end.yaml`

| Build | Waited | Rush goodput | p99, ms | Refusal p99, ms | Accepted on return | Normal p99, ms | Settled, s | Validators' CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 13 | 41,239 | 96 | 5.0 | 0.79 | 16 | 183 | 2,091 |
| `9bed154` | 6 | 42,595 | 93 | 4.0 | 0.96 | 22 | 171 | 1,658 |
| baseline | 7 | 43,026 | 88 | 6.8 | 0.79 | 14 | 159 | 1,870 |
| `9bed154` | 6 | 42,581 | 93 | 4.4 | 0.96 | 22 | 169 | 1,667 |
| baseline | 6 | 42,946 | 86 | 4.3 | 0.77 | 14 | 160 | 1,871 |
| `9bed154` | 4 | 42,525 | 93 | 4.0 | 0.96 | 22 | 172 | 1,664 |

## `flood.yaml`

| Build | Waited | Rush goodput | p99, ms | Refusal p99, ms | Normal p99, ms |
| --- | --- | --- | --- | --- | --- |
| baseline | 167 | 40,982 | 116 | 9.6 | 18 |
| `9bed154` | 41 | 42,438 | 90 | 6.7 | 20 |
| baseline | 100 | 42,997 | 87 | 5.9 | 14 |
| `9bed154` | 31 | 42,371 | 88 | 6.6 | 24 |
| baseline | 4 | 43,030 | 85 | 5.2 | 14 |
| `9bed154` | 122 | 42,227 | 91 | 8.7 | 21 |

## What they show

**There is no gain in goodput: the release is about 1% slower than the baseline,** settles 11 s later, and has a worse p99 at normal load. The likely cause of all three is that it flushes IDs after each 64 MiB of log, which doubles the index's writes and cuts what a restart reads to a third.
The baseline's low runs are each the first on their machine. Two earlier series, against `b2b8f54` and `378c335`, had the same pattern and the same result, so it is not a gain either.

Hints work much better, and validators use about a ninth less CPU, some of it because the lab now gives each fewer threads.
The work since the baseline went into faults, other disks and traffic, and [the peak on fast disks](figures-of-0.2.0.md#batched-writes-on-nine-machines).

## Release 0.1.0 beyond month-end

That release had another flow controller. These runs are kept to measure later ones against.
Each row is one run, with the whole lab on one 32-core virtual machine: `weir bench scenarios/NAME.yaml`. No run broke a promise.
Rush figures leave out the first four seconds, except in the rows marked †. In those seconds 96% to 99% of light gateways' writes get in at the first try, and over 99% afterwards, unless a row says otherwise.
Goodput is in writes a second, against that release's disk limit of 46,137.

| Scenario | What it shows | Goodput | p99, ms | Also |
| --- | --- | --- | --- | --- |
| `long-rush` † | Five minutes of rush | 41,974 | 89 | Worst second 40,431; 300 MiB; no leader change |
| `four-dead` | Four followers killed | 41,911 | 97 | 98% of the rate before |
| `four-slow` | Four followers 100 times slower | 41,758 | 98 | 98% of the rate before |
| `rolling-restart` † | All nine restart, 7 s apart | 42,268 | 92 | Longest gap 80 ms |
| `ed25519` | Real signatures | 42,613 | 93 | |
| `nginx` | Ed25519, behind nginx | 42,572 | 94 | Refusal p99 12 ms, and 69 in the first seconds |
| `haproxy` | Ed25519, behind HAProxy | 42,523 | 94 | Refusal p99 4 ms, and 52 in the first seconds |
| `verify` | 160,000 forgeries a second on top | 41,806 | 104 | 87,000 checked, and the rest refused unchecked |
| `forgers` | The same from 10,000 forgers, on the merchants' gRPC streams | 41,216 | 160 | 150,000 checked a second; light first tries 0.97 |
| `bare-disk` | Model off, and syncs delayed from outside by seccomp | 42,258 | 89 | |
| `million-gateways` | A million just registered, 35,000 writing | **38,670** | 123 | 565 MiB; light first tries 0.98. Saving the gateways probably takes the difference |
| `million-writers` | All of them writing | 40,014 | 123 | 660 MiB; light first tries 0.78, and then **0.95**. A few writes are refused at normal load |
| `many-readers` | 20 replaying and 200 stalled, at normal load | all | 15 | 13 ms in `few-readers`; 1.2 million records replayed a second |
| `many-tails` | 1,000 tails at 1,000 writes a second | all | 8 | Tails have a record within 8 ms of its acknowledgement (p99) |
| `rejoin` | One of three is wiped at 5.2 million records, at normal load | 25,006 | 35 | Gains 20,200 records a second, 95% of the disk's spare rate; current in about 260 s |
| `mixed-sizes` | Payloads of 0 to 8 KiB | 37,828 | 85 | Small writes get in first; the large gateways' light first tries are **0.86** |
| `random-ids` | UUIDv4, 2.4 million of them | 42,799 | 90 | |
| `one-door` | Everything through one validator, over gRPC | 42,408 | 86 | Refusal p99 89 ms |
| `small-bound` | A bound of 1,000 | **34,653** | 33 | The bound sets the rate; backlog at most 999 |
| `three-validators` | | 42,471 | 96 | |
| `five-validators` | | 42,634 | 92 | |
| `fifteen-validators` | | 42,644 | 88 | |
| `long-round-trip` | 80 ms between validators | 42,524 | 360 | Light first tries 0.86 in the first seconds |
| `changing-disk` | A quarter of the speed, then back | 10,601 | 508 | 92% of the slow disk; 43,000 from the second second after it recovers. Light gateways are then still behind with their outboxes |
| `bursts` | Half the load at the top of each second | **39,383** | 135 | Light first tries **0.65**. Writes are refused at normal load too |
| `blind-retries` | 113,000 attempts a second, hints ignored | 42,531 | 89 | |
