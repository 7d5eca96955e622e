"""A Kafka client picks its own partition, and is left running when its consumer is moved back to position 5. A new client handles 5, commits and
exits. The old one has reconnected meanwhile, and commits too. The group must still read 6 to 10 again. The same holds after a second move to 5.

With --control the old client is ended before each move, as the manual says.
"""
from lab import *
from confluent_kafka import Consumer, KafkaException, TopicPartition

cluster = Cluster(1)
address = f"127.0.0.1:{next(ports)}"
cluster[0].configure(listen=yaml.safe_load(cluster[0].config.read_text())["listen"] | {"kafka": address})
cluster.found()


def start(user):
    client = Consumer({"bootstrap.servers": address, "group.id": "fraud", "security.protocol": "SASL_PLAINTEXT", "enable.auto.commit": False,
                       "log_level": 0, "sasl.mechanism": "PLAIN", "sasl.username": user, "sasl.password": cluster.token})
    client.assign([TopicPartition("weir-1", 0)])
    return client


def take(client):
    record = wait(lambda: (m := client.poll(0.5)) is not None and not m.error() and [m.offset()], 30, 0)
    need(record, "a client got no record")
    return record[0]


def commit(client):
    try:
        return client.commit(asynchronous=False)
    except KafkaException as refusal:
        print(refusal)


cluster.fill(10)
client = start("weir")
for end in 10, 12:
    while take(client) < end:
        pass
    need(commit(client), "the client could not commit")
    "--control" in sys.argv and client.close()
    user = move_group(cluster, "fraud", 5)
    cluster[0].stop(signal.SIGTERM), cluster[0].start()
    need(wait(cluster[0].ready, 30), "the validator did not come back")
    new = start(user)
    want(take(new) == 5 and wait(lambda: commit(new), 20, 1), "the new client did not go on from the move")
    new.close()
    cluster.fill(1)
    if "--control" not in sys.argv:
        need(take(client) == end + 1, "the old client did not read on")
        wait(lambda: commit(client), 3, 1)
        client.close()
    cluster.fill(1)
    client = start(user)
    insist((got := take(client)) == 6, f"the group had handled only 5 since the move, but went on at {got}")
finish("the old client's commits were refused")
