# Tests that failed now and then

We repeated the suites on quiet machines of 2, 4 and 8 cores and on a loaded one of 32, and traced each failure. About half were faults of the product.

| What failed | Cause | Change |
| --- | --- | --- |
| Idle connections leave a validator its files | The oldest handshake was closed by a goroutine, which the accepting loop outran | The loop closes it itself |
| Five leader changes, 2 runs in 5 on crowded cores | Raft gives a successor one timeout, and a current voter may be a second behind | A move asks again for two seconds |
| Black-box: light gateways | A small queue stays at full pressure, so only a gateway with no recent write counted as light | There the fair rate decides. The worst of 14 windows of six seconds then lost 0.0%, against 2.8% |
| Black-box: shares came within 3% of the limit | Hints kept obedient gateways away after their buckets had emptied | A small queue's hints end sooner. The most served over the least fell from 1.5–1.94 to 1.27–1.39 |
| Power cuts | See [coming back](coming-back.md#stragglers-after-a-power-cut) | |
| Ports already in use | Some hosts give outgoing connections ports from 16384 up | A reservation keeps the TCP port bound |
| Black-box: exit code 3 | Two promises were exercised only by luck | The quick run ends with two faults that exercise them |
| Retention by size | Retention waited for a backup that the load had passed | The test backs up again |
| The outbox's crash test hung | Pebble's memory disk takes a read lock twice, and its crash takes the write lock | The test keeps them apart |
| HAProxy and a dead upstream, 5% of runs under load | It ends the requests on their way to an upstream as it marks it down | The test allows that once |
| Tenfold floods on two cores | The generator got a tenth of the cores, and writes timed out unsent. Release 0.1.0 failed in the same way | Validators run at a lower priority there |

## What did not work

- Giving each validator one core in the flood tests left the generator late. Only the lower priority put it on time.
- The first rule for light gateways also applied before any fair rate was set, and so let a flooder into their room. A model test caught it.
- For the shares, three other changes were tried on real processes. In the first window, where the unchanged code gave 1.66 to 1.79, a doubled cap on debt gave 1.57 to 1.87, and no admission over the share gave 1.53 to 1.60 and cost about 7% of the commits. Undoing the rule for light gateways gave 1.72 to 1.74.
- The power-cut failure was seen once, and late restarts did not provoke it again, with or without the change. The change rests on that run's status and on traces of slow recoveries.

## The last two

The shared-proxies test and the tenfold floods went on failing on two cores. We traced both on separate virtual machines of two cores, at `62ed64f` or just after it.

**Shared proxies** failed in 3 runs of 30 on one machine. We then played its scenario 84 times on six machines, with a record of the host's idle time. Every other run began with ten quiet seconds. There are two causes.

| Failure | Runs | Cause |
| --- | --- | --- |
| Refusals under capacity | 12 of 42, and 3 of 42 after a quiet start | They come in the first three seconds after 35,000 gateways are registered. In the worst runs the window starts at 25 to 45 KB, where 50 to 70 KB is usual |
| The merchants lose over 1% | 8 of the 35 runs with at most 5% of the cores idle in the flood, and 1 of the other 49 | Nine validators, three proxies and the load use up both cores |

We had guessed that the cores explained both. The first lies with flow control's window.

**The floods** passed 20 runs of 20 on one machine, so we added up to four busy loops. Then writes timed out at their gateways, and some runs had an election. We had guessed at missed heartbeats, but the only reason in any log was a handover because "its disk is stalled". Our next guess was the host's real disk, which takes 180 MB a second in the flood's first part. That was wrong too: beside four busy loops, 3 runs of 24 had an election with the data on disk, and 3 of 24 with it in memory, and no run waited over 0.35 s for I/O. What remains is that a leader whose log writer gets no core looks like one whose disk has stalled. Handing over is then right, and the test was measuring the host.

These runs showed two more ways in which the host could fail the floods, once each: live memory grew, and a validator still got credit after a second of refusals.

The limits of both tests now bind in the benchmarks. See [three tiers of test](test-tiers.md).

## Still open in 0.5.0

`TestTenfoldFloodKeepsTheDiskBusy` failed once at `3392e841`. Nine validators' peak memory grew by 100 MiB in all, where the limit was 96, while none's live memory grew by over 1.5 MB. Twelve more runs grew by 0 to 37 MiB. Our guess is the collector, which now lets a heap double where it once allowed 40%.

`TestSlowSyncsEverywhereCauseNoElection` saw one election at `092da32b`, beside other work, and none in eight runs on a quiet machine. We have no cause. Neither test was changed, and neither fault is fixed.
