"""Two Kafka groups use one token, and are both moved back to position 11. One's client is restarted, and reads on from there. The other's picks its own
partition and has been left running. It asks for its committed offset, as a measure of lag does, and then commits. That must not undo its group's move.

With --control the first group's client is not restarted."""
from lab import *
from confluent_kafka import Consumer, KafkaException, TopicPartition

cluster = Cluster(1)
address = f"127.0.0.1:{next(ports)}"
cluster[0].configure(listen=yaml.safe_load(cluster[0].config.read_text())["listen"] | {"kafka": address})
cluster.found()
settings = {"bootstrap.servers": address, "security.protocol": "SASL_PLAINTEXT", "enable.auto.commit": False, "log_level": 0,
            "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token}
cluster.fill(30)


def start(group, count):
    client = Consumer(settings | {"group.id": group})
    client.assign([TopicPartition("weir-1", 0)])
    need(all(client.poll(15) is not None for _ in range(count)), f"{group} did not get its records")
    client.commit(asynchronous=False)
    return client


stale = start("fraud", 30)
start("books", 30).close()
for group in "fraud", "books":
    need(wait(lambda: cluster.weir("consumer", "resume", group, "--from", 11).returncode == 0, 40, 1), f"{group} could not be moved")
stale.committed([TopicPartition("weir-1", 0)], 15)
if "--control" not in sys.argv:
    start("books", 20).close()
cluster.fill(1)
need(stale.poll(15).offset() == 31, "the stale client did not get the new record")
try:
    stale.commit(asynchronous=False)
except KafkaException as refusal:
    finish(f"the commit was refused with {refusal.args[0].name()}")
want(False, f"the stale client's commit was taken, so fraud never reads 11 to 30 again: {cluster.must('consumer', 'list')}")
finish("")
