"""A new Kafka group has two clients, each of which picks one partition. One has read all of its own, and the other five records, when the log is trimmed
through 50. The first one's commit makes the consumer at the trim point. The slow one's next run goes on there with no error, and no shard is `trimmed`.

With --control the slow client commits first. --old runs release 0.5.0.
"""
from lab import *
from confluent_kafka import Consumer, TopicPartition

control = "--control" in sys.argv
if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
cluster = Cluster()
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
need(cluster.whole(), "the cluster did not become whole")
settings = {"bootstrap.servers": ",".join(v.kafka for v in cluster), "group.id": "fraud", "security.protocol": "SASL_PLAINTEXT",
            "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token}
cluster.must("gateway", "keygen", "cafe", "--out", ROOT / "cafe.key")
cluster.must("gateway", "add", "cafe", "--key", ROOT / "cafe.key")
cluster.fill(60)
cluster.must("write", "--key", ROOT / "cafe.key", "sale")


def handle(partition, count):
    """With the client's default settings, which commit what poll has returned when it closes."""
    client = Consumer(settings | {"auto.commit.interval.ms": 60000})
    client.assign([TopicPartition("weir-2", partition)])
    got, errors = [], []
    while len(got) < count and not errors and (message := client.poll(8)):
        errors.append(message.error()) if message.error() else got.append(message.offset())
    print("partition", partition, "handled", got, "errors", errors)
    return client, got, errors


slow, first, _ = handle(0, 5)
fast, other, _ = handle(1, 1)
need(first == [1, 2, 3, 4, 5] and other == [61], "the clients did not get their records")
cluster.must("trim", "--through", 50, "--yes")
for client in (slow, fast) if control else (fast, slow):
    client.close()
print(cluster.must("consumer", "list"))
client, second, errors = handle(0, 55)
client.close()
need(errors or second, "the client got nothing")
want(errors or second[0] <= 6, f"partition 0 was handled through 5, and went on at {second[:1]} with no error, and no shard is trimmed")
finish("the group was stopped, and skipped nothing")
