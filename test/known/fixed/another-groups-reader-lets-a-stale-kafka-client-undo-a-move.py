"""Two Kafka groups use one token, and are both moved back to position 11. One's client is restarted, and reads on from there. The other's picks its own
partition and has been left running. It asks for its committed offset, as a measure of lag does, and then commits. That must not undo its group's move.

A reader with no group starts at 11 too. With --control neither it nor the first group's client starts."""
from lab import *
from confluent_kafka import Consumer, KafkaException, TopicPartition

cluster = Cluster(1)
address = f"127.0.0.1:{next(ports)}"
cluster[0].configure(listen=yaml.safe_load(cluster[0].config.read_text())["listen"] | {"kafka": address})
cluster.found()
settings = {"bootstrap.servers": address, "security.protocol": "SASL_PLAINTEXT", "enable.auto.commit": False, "log_level": 0,
            "sasl.mechanism": "PLAIN", "sasl.password": cluster.token}
cluster.fill(30)


def start(group, count, user="weir"):
    client = Consumer(settings | {"group.id": group, "sasl.username": user})
    client.assign([TopicPartition("weir-1", 0)])
    need(all(client.poll(15) is not None for _ in range(count)), f"{group} did not get its records")
    client.commit(asynchronous=False)
    return client


stale = start("fraud", 30)
start("books", 30).close()
_, user = [move_group(cluster, group, 11) for group in ("fraud", "books")]
stale.committed([TopicPartition("weir-1", 0)], 15)
if "--control" not in sys.argv:
    start("books", 20, user).close()
    alone = Consumer(settings | {"group.id": "unused", "sasl.username": "weir"})
    alone.assign([TopicPartition("weir-1", 0, 11)])
    need(alone.poll(15).offset() == 11, "the reader with no group did not get its record")
cluster.fill(1)
need(stale.poll(15).offset() == 31, "the stale client did not get the new record")
try:
    stale.commit(asynchronous=False)
except KafkaException as refusal:
    finish(f"the commit was refused with {refusal.args[0].name()}")
want(False, f"the stale client's commit was taken, so fraud never reads 11 to 30 again: {cluster.must('consumer', 'list')}")
finish("")
