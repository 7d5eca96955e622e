# CI held almost no promise about time

**Found** in a reading of the tests by a model that had not written them. Since `3a2703b` and `e3b11c7`, the limits on real time bound only in `scripts/benchmarks`, because they had failed on two cores. CI's black box had no proxy, outbox or drill, and judged shares only before the first fault.

**Fix.** `scripts/test-timed` holds those limits again, and CI runs it while nothing else runs. No limit was changed.

| Promise | Limit at `62ed64f`, and now |
| --- | --- |
| Refusals come at once | They win 50 of 200 races against a stub. In the black box, their p99 is within 50 ms of `/healthz` |
| Shares behind proxies | No write fails under capacity, and a flood costs the others at most 1% |
| Failover | 5 s after each kind of fault, and 3 s in five changes in a row |
| No needless election | None |
| Flat memory | Live memory grows by at most 4 MiB and 100 bytes for each ID |
| A tenfold flood | No write is left `unknown` |
| An upgrade under load | No gap of over 2 s between acknowledgements |
| Late retries | New writes keep 90% of their rate, and the backlog drains in 5 s |

Before it was bound, the script passed ten runs of ten at `f993b5b`, on 32 cores that ran nothing else. Each took 161 to 176 s. In one, the host kept the cores waiting for 439 s in all. A model that had not written it compared its limits with those of `62ed64f`, and found the upgrade's missing. That one then passed ten runs of ten on a busy machine, with gaps under 0.4 s. With fewer than 16 cores, CI leaves the script out.

CI also plays the whole black box, with both proxies and two outboxes, and one drill. The black box judges shares again from 4 s after its last fault, and keeps all clocks a day ahead until they are believed. Seeds 1 and 2 passed on a busy machine. After the faults, the least served gateway had 56% and 79% of the most served one's commits, where the limit is half.

The first whole run in CI failed with no promise broken. A file that retention was about to delete made room on the disks that had been filled, so the promise about a majority with no room went unexercised. The fault is now played again until the disks store nothing.

**Cost.** CI takes about five minutes longer.
