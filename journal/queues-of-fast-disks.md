# The queue of fast disks, and floods of the cores

**Problem.** `loop-limit` and `many-gateways` met their rates at a p99 of 170 to 280 ms, though most seconds were at 30 to 50.

## The cause

We traced the controller on a quiet 32-core machine. While 400 MB/s committed with hardly a queue, it guessed a capacity of 1,000 to 1,600, and credit allowed 260 ms of that guess. An onset filled that room, and its second had a p99 near 470 ms.

Later, the disks, which were memory, fell to about 200 MB/s for seconds at a time. We still suspect fresh pages, and have not proved it. The guess took 600 ms to follow, because it falls only as far as commits and Little's law agree, and they disagree while a queue grows. By then 50 MB waited.

## Options

| Option | Result |
| --- | --- |
| Cap credit at one wait of the best recent rate, only in and after a rush | It missed the onset, and light gateways' room stayed open. The p99s were 174, 182 and, with a lower cap, 410 ms, against 385 to 434. On slow disks in the model it refused light gateways. |
| Cap all credit by what is committing now, unless bursts have been seen | The cap was off for most of four runs on a noisy host, where pauses passed for bursts. |
| **The same cap, whenever over 64 MiB/s is offered** | See below. |

The cap is 68 ms of the present commit rate, or 81 for light gateways, and that rate counts as at least 128 MiB/s. It applies only where syncs are quick and a majority is within 3 ms. Between regions it could not be measured, so it is off there.

In the controller's script, a disk that falls from 2,000 to 200 MiB/s now holds a write for at most 94 ms, against 363. Each cell below is one rush of 12 s, with the validators and the bench on 17 threads.

| Scenario, and writes offered a second | Before: goodput, p99 in ms | After |
| --- | --- | --- |
| `loop-limit`, 1,700,000 | 1,647,000, 242 | 1,678,000, 70 |
| `many-gateways`, 1,500,000 | 1,438,000, 221 | 1,480,000, 66 |
| `loop-limit`, 2,250,000 | 1,713,000, 248 | 1,775,000, **168** |

So the whole load still misses 100 ms on 17 threads. The final rule was not run on 32 cores. With three cores each, a trace showed a second queue, which remains: the leader's own batches waited up to 180 ms for their checks, which get only the time that its other work leaves.

## Floods of the cores

An [earlier flood](the-slowest-stage.md#floods) left 59% of the best goodput at five times capacity. We ran its wallets and institutions, without the merchants, for 5 s a step against three validators with one core each. Each row is one run, before the change above.

| Writes offered a second | 190,000 | 375,000 | 830,000 | 1,660,000 |
| --- | --- | --- | --- | --- |
| The bench and another program may use those cores too | 151,000 | 130,000 | 65,000 | 8,000 |
| The bench is kept off them | 164,000 | 212,000 | 206,000 | 149,000 |

In the first row's last step, the validators got 46% of their cores. So shared cores may explain the earlier fall too. In the second row the cores were full, so credit did not back off, as we had guessed. Its last two steps are 3.9 and 7.8 times its best, and keep 97% and **70%** of it, where the aim is 90%.

The loss is the refusals' own cost, about 0.7 µs each. Over half of that is the kernel, TLS and gRPC's copies. Refusing a batch without parsing it would, by that arithmetic, keep about 80%, so it was not built. The aim needs a flooder's bytes to go unread, and then its refusals would no longer be prompt.

## At the whole load

`fe08408f` alternated with `c25eb83` on 32 cores, whose host was busy. A star marks a run whose generator was late.

| Scenario | Build | Goodput, thousands | p99, ms |
| --- | --- | --- | --- |
| `loop-limit` | `c25eb83` | 388, 448, 431 | 504, 266, 229 |
| | `fe08408f` | 1,838, 2,045, 1,605 | 107, 82, 112 |
| `many-gateways` | `c25eb83` | 288*, 253, 263* | 565*, 365, 926* |
| | `fe08408f` | 1,268, 1,393*, 1,300 | 170, 369*, 123 |
