# What a Kafka offset belongs to

Kafka's protocol cannot gain a field, so a fetch says neither whose it is nor how old its offset is. Three open bugs came from guessing that.

## Moves

[A stale client could undo a move](bugs/another-groups-reader-lets-a-stale-kafka-client-undo-a-move.md), because any reader's fetch at the new offset counted as the group's. The stale client and that reader send the bytes of one honest client, so a sound fix needs more identity.

| Option | Cost to users | Verdict |
| --- | --- | --- |
| Take commits only under a token that is newer than the move | A new secret, and a deployment, at every move | It also stops an old client that reconnects beside a new one. An operator can still have that, by replacing the token. |
| Count a fetch if its token may work only one group | None | A reader with no group would count, and a move to the oldest record is just where such readers start. |
| Count a fetch only if the login names the group | None with the token that `weir consumer add` expects, and otherwise one setting, once | Chosen at first, and then replaced. [A stale client that reconnected could still commit over a new one](bugs/stale-kafka-client-commits-over-a-new-one.md). |
| Add the move to the offsets | None to set up | Not built. An offset would no longer be a position plus its epoch's number, and the dated epochs use nearly all that is below 2⁵³. |
| Take a commit only if the login names the move | One setting at each move, when the client must restart anyway | Chosen |

No fix that keeps the offsets can do without a setting that changes. Let a stale client have handled records 1 to 10, and a new one have fetched 5 to 10 after a move to 5. One of them dies. The other reconnects, asks for its offsets, fetches at 11 and commits 12. With the same settings either sends the same bytes, yet only the new one's commit is right. So the server either takes both or stops an honest client. With the move in the login, fetches write nothing to the log, and a connection remembers nothing.

## Offset 0

[A client with no markers keeps offset 0](bugs/kafka-clients-that-compare-offsets-keep-zero.md), and kafka-go sends the same requests whether it is new or has held that for a month. So the only sound answer is a refusal. The first trial refused every Fetch below version 11 in a trimmed log. That would have stopped sarama wherever it is set to Kafka 2.2 or less, although it steps over markers. So sarama gets them, and the rest are refused only if their partition has lost a record.

## Quiet partitions

[A trim forgot whose records it took](bugs/quiet-kafka-partition-is-called-trimmed.md). To pass one, a fetch needs the last trimmed position of its shard, for any number of shards.

| Option | Why not |
| --- | --- |
| Eight bytes for every gateway | 8 MB in each checkpoint, with a million gateways |
| Gateways in each block of the index of times | Work for every record, and a new format. It was chosen in the end. |
| Only each gateway's last record, which the applier already keeps | A restart forgets it. It also fails a job that was away when its partition got a new record, which is the usual case for an hourly job. |
| Read all that is trimmed | It doubles the disk's traffic in a rush. |

The checkpoint's note of trimmed times now lists the latest 16,384 writers, and the position before which nothing is known. Each of 1,024 shards has 16 of those on average, so a longer list would rarely change an answer.

At first a validator with a Kafka port filled the list by reading what was trimmed, and in a rush it went by the applier's last records. [That guess stopped quiet partitions](bugs/rush-calls-a-quiet-kafka-partition-trimmed.md), and is replaced. Each block of the index of times now lists its writers. So the one pass that notes a trim's times notes its writers too, on every validator, and a peer's checkpoint is as good as one's own.

| Gateways, at random | Added to the index's job | Added to its files |
| --- | --- | --- |
| 10 | 8 ns a record | 0.02 bytes a record |
| 1,000 | 26 ns | 1.8 bytes |
| 1,000,000 | 32 ns | 4 bytes |

`BenchmarkFill` gave those, as medians of three runs on a busy machine, beside about 70 ns for the times. That job runs on upkeep's worker, so the loop and the applier do nothing new. A trim then spends up to 33 ns on a record, by `BenchmarkNotingAMillionWriters`, and in a rush takes one file in a step. Eight saved files stay in memory, which is 32 MiB at worst.

A file of its own for the writers would spare a search by time from loading them, but would double the index's syncs, and need its own seal and pruning.

A trim still reads the blocks that it cuts, and those that the index lacks, as it always has for their times. Blocks of 0.6.0 count as lacking until they have been read once in spare time, oldest first. In a rush that delays the deletion, and changes no answer.

The applier's last records remain for workers' saves. They also let a shard that is certainly quiet pass a trim before that has been noted, and they never stop one.

What is still unknown errs toward reporting a trim: records behind the latest 16,384 writers, damaged ones, those that an earlier release trimmed, and those before the start of a log that was restored from the archive.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

While some of the validators with a Kafka port have the key to an encrypted archive, only those get partitions and groups. If none has it, a group whose next records are in the archive is `trimmed` from its next join or fetch, until one gets the key or you give those records up. One that fails a read, as when it cannot reach the bucket, leaves its partitions to the others for 15 seconds. The port uses `client_tls` and the validator's `limits`, where each partition being fetched counts as a reader. Clients are told the host in that setting, or else the validator's peer address.

A new group makes its own consumer when it first joins or commits. It starts at the oldest record, even in the archive, whatever `auto.offset.reset` says. If a trim has overtaken a partition's first commit, its shard is `trimmed`. Only the token that made it, and admins, may then work it, until `weir consumer set --allow` names others. Such groups may use half of the limits on consumers and shards. Once a log has had a new epoch other than a growth's, add each group with `weir consumer add`, since an unknown name could be one that was undone.

Stop all of a group's clients before you move it with `weir consumer resume --from`. The command is refused while the group has members, or has been in use in the last ten seconds. After the group has lost its coordinator, it is refused until a client has joined again and all have left.

A client that assigns its own partitions may be running unseen, and its commit would undo the move. So **such a client can commit to a moved partition only if its user name has `move:NUMBER`.** The command prints that number, and a validator logs it with each refusal. Give it only to clients that start at the group's offsets, and keep it until the next move. With an epoch, the name is `epoch:NUMBER,move:NUMBER`. If the clients keep their own offsets, remove the consumer and add it with `--from` instead of moving it.

| Error | Cause |
| --- | --- |
| `GROUP_AUTHORIZATION_FAILED` | A shard is `trimmed` or `stopped`, the consumer is missing or does not allow the token, the login names the wrong epoch, the topic is wrong, or a commit would undo a move. |
| `TOPIC_AUTHORIZATION_FAILED` | A record after the offset was trimmed, one before it was undone, or the client tried to produce. |

A commit keeps up to 256 bytes of metadata for each partition, and is refused if it has more. A commit of offset 0 or -2 goes back to the oldest record, and one of any other negative offset moves nothing. Any other request of over 128 KiB closes its connection.

When a fetch finds no record of a partition, its answer has a transaction marker at the place that it reached. Clients step over it, and so reach the latest offset. Only sarama and version 11 of Fetch get markers, since kafka-go and kafka-python 2.0 would take them for records. librdkafka, as in kcat and confluent-kafka, gets none after a record, since it would commit one that it had only fetched. So end its jobs by `enable.partition.eof`.

The earliest offset is 0 for a client that may compare a stored one with it, and otherwise the oldest record's own. A client that gets no markers keeps offset 0 until its first record, and could pass a trim unwarned. So once a trim has taken a record of its partition, it cannot start at 0. That affects kafka-go with no group. Start it at a time, or at the offset that the validator logs.

A trim that has taken no record of a partition does not stop its client. To know that, every validator remembers the last trimmed record of the latest 16,384 gateways, which it learns from an index. It reports the trim if it cannot tell: when more gateways than that have trimmed records after the client's offset, when the records were damaged, or when they went without such a note, as before a restore from the archive. Markers, and a group that has members, keep a client ahead of the trims in any case.
