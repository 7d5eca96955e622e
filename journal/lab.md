# The lab's load generator and checker

The figures are from a 32-core AMD EPYC virtual machine on loopback. Other work kept its load average at 7 to 35, so trust the ratios more than the digits.

## Sending 115,000 requests a second without measuring ourselves

A refusal should take under 5 ms, and the generator's lateness counts toward that. The test was 35,000 gateways and two readers against the real HTTP front end
over a stand-in log, which took 42,000 writes a second and answered them after 70 ms. The load ran 2 s at 25,000 and 8 s at 115,000 a second.

| Design | CPU | Own lag, p99 | Refusal p99 | Valid |
| --- | --- | --- | --- | --- |
| A goroutine for each connection, dialing whenever none was free | 76 s | 1,114 ms | 999 ms | no |
| The same, with two dials at a time to each endpoint | 70 s | 459 ms | 590 ms | no |
| A few loops that poll their sockets every 150 µs | 36 s | 0.9 ms | 2.2 ms | yes |

We guessed 25 µs a request for goroutines, and measured about 70. With thousands of connections every stack and buffer is cold, and the scheduler took 11 µs more.
The loops share warm buffers and are never woken. Half of what they cost is the kernel's `write`. TLS runs on the same loops, since `crypto/tls` treats EAGAIN as temporary.

Polling costs even when idle: twelve loops used 1.9 cores for a load of 6,000 a second. So their number now follows from the scenario.

The generator found three ways to collapse, and each is a small copy of the problem that Weir exists for.

- **Dials.** One stall left every connection busy, so each new request dialed. Dialing took 43% of the CPU, which kept the stall going. Dials are now limited.
- **Stale requests.** Requests that had queued for a connection went out just before their timeout. Each then timed out and cost its connection. On 2 cores goodput stayed at
  2 a second for 90 s. A request that has waited half its timeout is now given up.
- **An unbounded queue.** Asked for 10 million writes a second, it made a request of each and grew to 13 GB. A loop now has a limit on requests out, and the rest stay in the outboxes.

Batches of 100 over HTTP ran at 1.2 million writes a second against the stand-in, on about 6 cores. Two later tries, at load averages of 35 and more, were not valid.
Against three real validators, 1 million a second was offered in valid runs over both HTTP and gRPC, with an own lag of 6 to 28 ms at p99.

## Why rushes were still not valid

On a quiet 32-core machine, `chaos`, `slow-sync`, `bursts` and some runs of `month-end-json` were marked not valid, mostly at a rush's onset. We suspected the garbage collector or a lock.
Timing each loop's steps, in runs at a quarter of full size, showed no pass over 30 ms. There were two other causes.

- **Sockets.** Each request in flight held a connection, and the process could open 20,000 files. At the onset of `slow-sync`, 35,000 writes a second wait half a second, and a burst may queue 30,000.
  Requests waited for dials, and then for the limit.
- **Signatures.** In `chaos` the loops spent 60% to 85% of their time sending, which includes signing with Ed25519. After an outage every gateway retries, and each retry was signed again.

| Option for the sockets | Verdict |
| --- | --- |
| Ask for a higher limit | Not every machine allows it, and the dials remain. |
| Several generator processes | Faults, and a phase that ends when outboxes are empty, need one process. Not built. |
| HTTP pipelining | A refusal would wait behind another gateway's commit. Not built. |
| **Tagged requests on one connection to each builtin proxy** | Chosen. That leg is the lab's own, and validators still get a connection for each request in flight. |

A retry now keeps its signature, and Ed25519 gets more loops. With both changes, one full-size run of each scenario was valid. No attempt was late in `slow-sync`, `bursts` or `month-end-json`, and about 200 were in `chaos`. A second run of `chaos` was valid too. The two changes were not timed apart.
Direct runs, and those behind nginx or HAProxy, still use a connection for each request.

## Outboxes that cost nothing

A full rush leaves 120 million writes waiting. Keeping only their arrival times would take a gigabyte. Instead each gateway's arrivals are a seeded Poisson process, placed by the
count that its group has offered and not by the clock, so ending a phase early moves nothing in the past. An outbox is two cursors into that process.
With 24 million writes waiting, no process of the run was above 190 MiB.

## Checking in little memory

[Staging the peak](staging-the-peak.md) has since replaced the four bits.

| Option, not measured unless it says so | Memory for 230 million writes | Why or why not |
| --- | --- | --- |
| A map of every acknowledgement | over 7 GB | too large |
| An array from position to write | 1.8 GB | grows by 8 MB a second at full speed |
| Rebuild each write from its ID when it is read | little | a second Ed25519 signature for each write |
| **Keep a digest until both sides have reported, then four bits** | 115 MB | chosen |

Readers are compared by a digest of each 1,024 positions. The same digests check the last read of the log, and the parts of a run on several machines.
The weak spot is a reader that falls behind, since digests wait for it. With general JSON and protobuf decoders a reader took 2.2 µs a record, slower than the cluster should be,
so the bench takes both forms apart itself. We have not measured that reader on a quiet machine.

## A second opinion on the backlog

Gateways cannot see when a write is accepted. Any history fits a cluster that accepts and commits in one instant, after a delay on the way, so no lower bound holds without an assumption
about that delay. The first version assumed at most 250 ms, except during a pause. A test with large requests through a slow proxy broke it with a false violation.
The bench now probes every proxy and validator 20 times a second, and counts only small requests, and only while every probe is quick.

## Smaller choices

- A generator that keeps up never has two writes waiting, so "pack what is waiting" gave no batches. A gateway now holds a part-filled batch for up to 10 ms while it has another request out.
- The fair share behind `light_first_try` depends on goodput, which is known only afterward. Writes are counted in a histogram by their gateway's demand, which gives the share and the light writes
  for any second, and merges across machines.
- On a slow disk the first second of a run had a p99 of 300 ms when it began 0.3 s after the gateways were registered, and 18 ms when it began after 2 s. It now waits.
- Nine validators used 3 cores at 4% of the month-end load, and three used 1.2. The built-in run therefore starts three on a machine with under 8 cores.

## Records that do not flatter compression

The lab's IDs held a write's number in plain sight, and kept 18 more bits fixed for each gateway. A packed format could have saved bytes there that no real client gives it.
The number is still in the ID, so the checker still needs no table, but it is masked by a hash of the ID's other bits. The rest follows the Go client: 12 bits of the fraction of a millisecond, and random bits.

The generated transfers never repeat a customer, which real ones do, and draw names from syllables instead of a list. With 1,000 merchants, zstd at its fastest gave these payload bytes:

| Kind | Raw | In batches of 20 | Of 200 |
| --- | --- | --- | --- |
| `json` | 205 | 60 | 46 |
| `iso20022` | 992 | 177 | 140 |
| `binary` | 72 | 44 | 35 |

A file's lines go to writes by one counter for the whole group. Drawing a line from each write's own seed would put the same line twice in a batch, and starting every gateway at the first line would be far worse.

## Who is light while outboxes drain

After a rush more is acknowledged than is offered, so the fair share came out infinite and every gateway counted as light. A small run showed first tries of 0.66 where the light gateways' own were 1.0.
Leaving out every gateway with an old write would have hidden a light gateway that starves. So only one whose rate fell while it held writes is left out, until its outbox empties, and it counts as taking a whole share.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A `lab` section, even `lab: {}`, lets tests inject faults. It is allowed only in a log that was founded with `weir found --lab`, which also requires it.

| Key | Meaning |
| --- | --- |
| `sync`, `mib_per_s`, `syncs_per_s`, `cap_mib_per_s`, `sync_bytes` | A modelled disk. **It replaces the real sync,** so nothing is durable. |
| `disk_full`, `fail_syncs` | Writes to the disk fail, or syncs do. |
| `delay`, `peer_delays` | A delay on messages to every peer, or to each by name |
| `mbit_per_s` | A cap on the traffic with all peers together, each way |
| `mute`, `mute_bulk` | Peers that hear nothing from this validator, or only its control messages |
| `journal` | The file that tracks unsynced bytes for a staged power cut, by default the data folder's path plus `.journal` |
| `segment_bytes`, `index_span` | Smaller log files and index spans, so that a short test reaches trims |
| `outbox_turn` | A shorter turn for outboxes after a restore, in place of 30 s |
