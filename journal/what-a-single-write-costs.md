# What a single write costs, and floods of connections

**Problem.** A month-end costs the nine validators 115 to 135 µs of CPU time for each commit, against a floor of about 25. We set out to halve that, and to have a flood of single writes refused where it times out. **Neither was reached.** A flood now gets several times as many refusals.

## Where a month-end's time goes

These are shares of all nine validators' CPU time, from `perf` on a loaded machine, with synthetic signatures. The rush ran at half scale. Normal load lasts for four fifths of the scenario, and takes more cores than the rush, since its commits are quicker and so smaller.

| Part | Normal load | Rush |
| --- | --- | --- |
| The rounds: the kernel's receive and send | 7% | 10% |
| The rounds: parsing, admission and answers | 14% | 17% |
| The loops, with the messages that they send | 29% | 23% |
| Reading and writing the links | 12% | 15% |
| The log's writer, the applier and upkeep | 18% | 12% |
| The ingress's forwards and receipts | 5% | 5% |
| The runtime's scheduler and timers | 9% | 8% |
| Readers, the collector and the rest | 6% | 10% |

No function has over 3%. If requests cost nothing but their system calls, a month-end would still cost five sixths of what it does. The rest is paid for each message and sync, by nine processes whose caches are cold each time that they wake.

So only fewer messages can halve it. We tripled the time for which the rounds, a Forward and an entry gather. In two runs each, normal load then took 3.1 and 3.3 cores where it had taken 4.0 and 3.7, and the rush gained nothing clear. The median wait rose from 11.5 ms to 14.3, and the p99 from 22 and 26 ms to 35 and 64. A fifth of the CPU time is not worth that, and it was dropped, as [a milder trial](wake-ups.md#a-third-less-again-was-not-reached) had been.

With real signatures, a month-end gains what [the tables](a-table-for-every-key.md) do, which was 29% without AVX-512.

### A second look

A later profile of normal load, at half scale, was as flat. The rounds took 19%, of which the kernel's send and receive were 5 points, admission 5 and parsing 3. The loops took 30%, reading the links 11%, the scrub 5% and the renaming of the log's counter 3%. So even free requests would leave four fifths, and nothing was changed.

In turn with `744a7fa4`, at half scale on a machine with a load of 60 to 90, a commit took 281, 184 and 165 µs, against 216, 162 and 181. Those runs are too disturbed to tell the builds apart, but they show no halving.

## A flood of connections

Three validators shared half a core, and 35,000 gateways offered 50,000 writes a second. Each gateway that times out connects again. Two things kept nearly all of them from ever hearing a refusal, with the pace that would have calmed them.

1. **Connections waited in the kernel for longer than their clients did.** Each went through the runtime's poller and a goroutine of fasthttp before it reached the rounds, which was about half of its cost. Now one that is already waiting, and holds a single write, is accepted straight into the rounds. TLS cannot use that way, but its handshake costs far more.
2. **A round took every abandoned request.** With the first change alone, 10,000 of those gathered, a round lasted a second, and the living gave up meanwhile. For thirteen seconds nobody heard anything, which was worse than before. Now a round takes at most eight times its size of them, and a connection that was reset is closed unread.

Each row is one run of each build, side by side on a loaded machine. Figures are for a second, from 6 to 16 s into the flood. No verdict means a timeout, or no connection.

| Offered | Build | Committed | Refusals heard | No verdict |
| --- | --- | --- | --- | --- |
| 12,000 | Before | 3,468 | 6,003 | 1,697 |
| | After | 4,407 | 5,571 | 978 |
| 25,000 | Before | 65 | 1,280 | 20,384 |
| | After | 155 | 2,944 | 12,919 |
| 50,000 | Before | 38 | 876 | 18,592 |
| | After | 208 | 4,962 | 7,155 |

We also let the newest go first after 50 ms, in place of 500, while most clients were hanging up. The queue passed 500 ms at once anyway, so it was dropped.

[The bug stays open](bugs/flood-of-the-cores-gives-timeouts.md). Accepting, reading, answering and closing are now most of the cost, and are the kernel's. So [light batches](bugs/single-writes-crowd-out-batches.md) are still crowded out: they committed 170 of 487 a second, against 17 and 143 before. The [stall of proxies with TLS](bugs/proxies-with-tls-stall-as-a-rush-begins.md) is in the proxy's own handshakes, and was not changed.
