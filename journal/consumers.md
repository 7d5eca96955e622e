# Named consumers, and a Kafka port

With one settlement worker stopped, the status showed nothing, and retention deleted 25,000 records that it had not applied. Each parallel worker read the whole log, and tools that speak Kafka had no way in.

## Cursors are not commands

A command takes a ticket in one sequence, copies the cluster's state and causes a checkpoint. So each validator gathers saves for 50 ms, and the leader puts all of them in one entry, which takes no credit. The log's order decides who holds a shard. The leader's clock only decides when a standby gets its turn.

## Kafka's own signals lose records

A stub was tried with eight clients first. After `OFFSET_OUT_OF_RANGE`, all eight skipped records, and six jumped to the log's end. After a restore that was signalled by leader epochs, five missed the reused positions. So the port uses neither signal.

- **No offset is used twice.** Adding a fixed step for each restore is not enough, since two restores of one backup would share offsets. So an epoch's step comes from its random number, and is between 2⁴⁶ and 2⁴⁹. An undone offset passes for a good one only if it falls among the other epoch's records, which after a billion of them has a chance of about 4 in a million.
- **An undone offset gets an error.** The stub answered it with the first new record. That cannot work between two such epochs, where the new offsets may be the lower, and clients drop those. It would also let a stopped group read on, as a fetch names no group.
- **A stopped or trimmed group fails** to join and to fetch its offsets, with error 30.
- **The earliest offset is always 0.** sarama and kafka-go compare their offset with it, and would otherwise move up to it unasked.

A client commits only what it has been sent, and filler batches broke two clients. So the coordinator moves a quiet shard's cursor itself, with one pass over the heads for all shards. The state keeps how far it has passed, which lets any validator serve an offset in that stretch after it is trimmed.

A group's members are known only to the validator that holds its leases. Replicating them would save a rebalance when it dies, at the cost of an entry for every join.

## A stopped shard needs its worker's word

A resume used to go on from the saved cursors, which [skipped records when one restore replaced another](promises-of-0.5.0.md#the-find-a-restore-that-replaces-another). A restored copy has the same bytes whether or not workers undid their work for another restore meanwhile. So no rule that reads only the cluster's state can be right in both cases, short of reading everything again.

| Option | Verdict |
| --- | --- |
| Go back to the oldest record. | It misses nothing, but repeats the whole log after every restore or vouch. `--from` offers it. |
| The operator names the epoch in which the workers last ran. | Work may have been undone for an epoch in which they never ran. |
| The operator gives one position for all shards. | It hides a shard that holds less, or that holds an abandoned epoch's records. |
| The operator names each shard's last record, with its epoch. | Chosen. The state checks it as it does a worker's own cursor, so every route gets the same answer. |

The shard goes on from the lower of that record and its saved cursor. A cursor of the present epoch is refused, since it was most likely copied from the list. `--from` cannot move a stopped shard forward over records that the log holds, and `--skip-trimmed` ends a stop only where it leads to the oldest record.

Two limits remain, for workers that store no cursor. The cluster must believe the record or the `--from` that an operator gives. And old data folders that start again after an abandoned restore begin no epoch, so they cannot tell that from an ordinary restart, and stop no shard.

## Figures

`go test -tags extras -run '^$' -bench . -benchtime 1x` in `test/kafka` plays a scenario with readers beside it. Their delay runs from a record's time, so it includes the commit. Kafka's client is franz-go.

| `peak-json`, with eight shards | At 0.1: goodput | Delay's p99 | At 0.25: goodput | Delay's p99 |
| --- | --- | --- | --- | --- |
| No consumer | 101,400, 107,100 and 107,300 | | 100,900 and 185,500 | |
| HTTP | 109,600 | 115 ms | 90,400 and 134,400 | 139 and 66 ms |
| gRPC | 109,400 | 183 ms | 96,700 and 191,900 | 112 and 73 ms |
| Kafka | 108,500 | 139 ms | 96,800 and 174,000 | 108 and 98 ms |

The runs at 0.1 had rushes of 20 to 25 s on 16 shared cores, and were bound by the disks. Two earlier ones of 6 s over Kafka gave delays of 249 and 121 ms. The runs at 0.25 had 32 cores without AVX-512 IFMA, of which the host withheld a varying part. They were bound by the cores, and too noisy to show a cost of 3%.

On that machine, month-end gave 44,217 and 44,302 a second alone. With 1,000 shards saving every second it gave 44,022 and 43,963, which is 0.6% less.

One reader replayed 1.08 to 1.21 million records a second over gRPC, and 0.52 to 0.58 million over HTTP. Over Kafka it first got 0.84 million. Encoding a record takes only 126 ns, but the client and the validator worked in turns. Preparing the next response while the client decodes the last gave 1.06 and 1.10 million.

## Finds

- kmsg believes a list's length up to the bytes that remain, so it may allocate many times a request's size. Requests are capped at 128 KiB and charged for that, and a Produce is refused without being held.
- The fuzzer's one find was a shutdown that could return before a connection's place was free.
- With a validator paused instead of killed, the five clients took 66 s to get every record. At a second pause kafkajs still lacked one after two minutes. It skipped none, and [the cause is its old metadata](assumptions-of-s3-and-kafka.md#kafkajs-beside-a-frozen-validator).
- A worker's own cursor means nothing once its consumer is made anew with another number of shards, so the PostgreSQL example stores that number.
- That example's test once timed out on a crowded machine, after its paused worker woke. The cause is unknown: 177 further runs passed, and the test now prints the cursors and leases.

## Eight shards at a quarter of the peak

`BenchmarkPeak` ran once at `fe08408f`, on 32 otherwise idle cores with AVX-512 IFMA. The readers shared those cores with the cluster and its load.

| Readers | Goodput | Their p99 delay, ms | One reader's replay, records a second |
| --- | --- | --- | --- |
| None | 271,630 | | |
| HTTP | 240,571 | 201 | 743,607 |
| gRPC | 272,525 | 108 | 1,178,761 |
| Kafka | 260,128 | 183 | 1,253,347 |
