# Timing every interface

`test/timings` times [each operation in each way](../test/benchmarks.md#every-operation). For 0.5.0 it gained Kafka, the archive, payloads of 1 byte and 4 KiB, random IDs, JSON lines, ordered writes and repeated writes. To find costs that grow faster than the job, we also ran the older rows with 300,000 records and 105,000 gateways, and the new ones with 100,000 or 200,000 records.

## The Node client's writes

The worst gap was the Node client, which wrote 50,000 records ten times slower than the Go client, since it signed on its main thread. It now signs four requests ahead on Node's thread pool. If the pool is full, or has not answered in 50 ms, the main thread signs as before.

| Three alternating runs on 32 cores | 50,000 records of 160 B |
| --- | --- |
| `8d7da161` | 5.25, 5.01 and 4.26 s |
| `6060c99b` | 1.62, 1.43 and 1.59 s |

The same commit keeps the start of the signed bytes from one write to the next, and frees a write's JSON once it is settled. Those were not measured apart. The Go client took 0.24 to 0.37 s beside the later runs, so Node is still about five times slower. Its pool has four threads by default. Worker threads could use more cores, but each would cost memory and need closing, so we did not build them.

[Reading over HTTP](reading-over-http.md) has the next gap.

## What we left

These figures are from single runs on a busy machine.

| Gap | Why it stays |
| --- | --- |
| Verifying a backup of 300,000 records took 10 s on two cores, and restoring it 0.9 s. | `weir verify` uses `crypto/ed25519`, as [an independent check](eight-signatures-at-a-time.md) of the validators' faster code. |
| A backup with nothing new took 233 ms at 196 MiB. | It reads old objects back, and a run that follows an empty one stops at 256 MiB. |
| Repeating 200,000 committed writes took 2.3 s on 16 cores, and writing them 0.6 s. With 50,000, both take about as long. | We did not profile it. The likely cause is that older writes must be read back, and [that is rationed](late-retries.md). |
| A rare gateway's 100 records took 14 ms after 300,000 others on two cores, and 2 ms after 50,000 on 32. | A read by gateway sifts every batch on its way. |
