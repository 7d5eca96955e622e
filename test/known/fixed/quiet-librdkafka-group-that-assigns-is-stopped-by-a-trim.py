"""A confluent-kafka client has a group, as docs/kafka.md advises for a quiet partition, and assigns itself that partition. It handles
and commits the one record there, and goes on polling. Records of another partition are then trimmed, and the validator is restarted.
The client has missed nothing, so it must get its next record.

With --control it subscribes instead. --old runs release 0.5.0.
"""
from lab import *
from confluent_kafka import Consumer, TopicPartition

if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
cluster = Cluster(1)
address = f"127.0.0.1:{next(ports)}"
cluster[0].configure(listen=yaml.safe_load(cluster[0].config.read_text())["listen"] | {"kafka": address})
cluster.found()
cluster.must("gateway", "keygen", "cafe", "--out", ROOT / "cafe.key")
cluster.must("gateway", "add", "cafe", "--key", ROOT / "cafe.key")
cluster.must("write", "--key", ROOT / "cafe.key", "first")
client = Consumer({"bootstrap.servers": address, "group.id": "cafe", "security.protocol": "SASL_PLAINTEXT", "log_level": 0,
                   "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token})
client.subscribe(["weir-2"]) if "--control" in sys.argv else client.assign([TopicPartition("weir-2", 1)])
got, errors = [], []


def poll():
    for message in client.consume(100, 0.2):
        errors.append(message.error()) if message.error() else got.append(message.value())


need(wait(lambda: poll() or b"first" in got, 20), "the client did not get the first record")
wait(poll, 20, 0)  # its commit, and the ten seconds for which a coordinator stays
cluster.fill(21)
wait(poll, 13, 0)
cluster.must("trim", "--through", 20, "--yes")
cluster.must("consumer", "resume", "cafe", "--shard", 0, "--skip-trimmed")  # which nobody reads, and which has lost records
want("trimmed" not in (listed := cluster.must("consumer", "list", "cafe")), f"the consumer is listed as {listed}")
cluster[0].stop(signal.SIGTERM), cluster[0].start()
need(wait(cluster[0].ready, 30), "the validator did not come back")
cluster.must("write", "--key", ROOT / "cafe.key", "second")
want(wait(lambda: poll() or b"second" in got, 15), f"the client never got its next record, but {errors[-1:]}")
want(wait(lambda: poll() or client.committed([TopicPartition("weir-2", 1)], 10)[0].offset == 24, 20), f"its commit was not taken: {cluster.must('consumer', 'list', 'cafe')}")
finish("the client read on, and committed")
