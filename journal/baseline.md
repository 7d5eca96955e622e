# The baseline

Commit `f28009c`, tagged `baseline`, is the first that had a whole cluster, the lab, the README and CI together. Later versions are measured against it.

## Month-end, in turn with `366a321`

`scenarios/month-end.yaml`, on a fresh 32-core virtual machine, in the order shown. Every run was valid, with no violation and no leader change, and drained within 0.1 s.
"Waited" is the seconds that the machine's cores spent waiting for their host.

| Build | Waited | Rush goodput | p99, ms | Refusal p99, ms | Settled, s | Validators' CPU, s |
| --- | --- | --- | --- | --- | --- | --- |
| baseline | 557 | 40,905 | 109 | 11.3 | 188 | 2,280 |
| `366a321` | 4 | 42,767 | 89 | 5.1 | 161 | 1,607 |
| baseline | 1,208 | 41,996 | 129 | 35.3 | 166 | 2,025 |
| `366a321` | 94 | 42,623 | 93 | 7.8 | 164 | 1,797 |
| baseline | 20 | 42,954 | 90 | 6.5 | 161 | 2,008 |
| `366a321` | 36 | 42,905 | 96 | 6.9 | 163 | 1,754 |

**These show no gain in goodput.** The baseline's two low runs met a busy host, and its calm run was the best of the six. Validators use about an eighth less CPU, some of it because the lab now gives each two threads instead of four.
The work since the baseline went into faults, other disks and traffic, and [the peak on fast disks](../docs/throughput.md), which has about doubled.

## The baseline's other figures

One run each, cut short, on a busy host.

| Run | Result |
| --- | --- |
| `flood`, with a 14 s rush | 39,728 a second at a p99 of 104 ms; with three threads a validator, 42,416 at 90 ms |
| `failover`, with six faults of the leader | No violation. Writes resumed 78 and 80 ms after the two kills. |
