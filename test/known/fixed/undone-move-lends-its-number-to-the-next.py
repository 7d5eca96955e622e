"""A restore undoes a move. A Kafka client is restarted with the new epoch, and keeps that move in its user name. It is left running when its
consumer is moved again, by an entry of the same index. Its commit must not undo that move, and a client that names both must go on.

With --control the client is ended before the move, as the manual says.
"""
from lab import *
from confluent_kafka import Consumer, KafkaException, TopicPartition

cluster = Cluster(1)
address = f"127.0.0.1:{next(ports)}"
cluster[0].configure(listen=yaml.safe_load(cluster[0].config.read_text())["listen"] | {"kafka": address})
cluster.found().fill(10)
number = lambda user: int(user.removeprefix("move:"))


def start(user):
    client = Consumer({"bootstrap.servers": address, "group.id": "fraud", "security.protocol": "SASL_PLAINTEXT", "enable.auto.commit": False,
                       "log_level": 0, "sasl.mechanism": "PLAIN", "sasl.username": user, "sasl.password": cluster.token})
    client.assign([TopicPartition("weir-1", 0)])
    return client


def take(client):
    record = wait(lambda: (m := client.poll(0.5)) is not None and not m.error() and dict(m.headers() or []), 30, 0)
    need(record, "a client got no record")
    return int(record["position"])


def commit(client):
    try:
        return client.commit(asynchronous=False)
    except KafkaException as refusal:
        print(refusal)


cluster.must("consumer", "add", "fraud", "--shards", 1, "--from", 5)
cluster.must("backup", ROOT / "backup")
cluster.fill(30)
undone = move_group(cluster, "fraud", 5)
restore(cluster, ROOT / "backup")
cluster.must("consumer", "resume", "fraud", "--position", 4, "--epoch", 1)
old = start(f"epoch:{cluster.epoch},{undone}")
while take(old) < 10:
    pass
need(wait(lambda: commit(old), 20, 1), "the client could not commit in the new epoch")
"--control" in sys.argv and old.close()
while number(move := move_group(cluster, "fraud", 5)) % cluster.epoch < number(undone):
    pass
need_luck(number(move) % cluster.epoch == number(undone), f"{move} has not the index of {undone}")
cluster.fill(1)
if "--control" not in sys.argv:
    need(take(old) == 11, "the old client did not read on")
    wait(lambda: commit(old), 3, 1)
    old.close()
new = start(f"epoch:{cluster.epoch},{move}")
cluster.fill(1)
insist((got := take(new)) == 5, f"the group was moved to 5, but went on at {got}")
want(wait(lambda: commit(new), 20, 1), "a client that names the epoch and the move could not commit")
finish("the old client's commit was refused")
