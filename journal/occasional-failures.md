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

## What is left

- The shared-proxies test can lose over 1% of the light writes on two cores, or when five clusters share eight.
- On the slower of two machines with two cores, the flood test still saw an election in two runs of nine.
