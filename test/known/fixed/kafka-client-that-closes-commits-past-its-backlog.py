"""A member of a Kafka group, with confluent-kafka and its default settings, has a backlog of 60 records. It handles five, works on the last for
three seconds, and closes in good order. The group's next member must get the other 55. There is no fault, trim or restore.

With --control the log's last record is of the same partition, so the validator sends no marker. --old runs release 0.5.0.
With --restart the client assigns its partition, and the validator restarts while it works, so that its next fetch comes on a new connection.
"""
from lab import *
from confluent_kafka import Consumer, TopicPartition, libversion

if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
cluster = Cluster(1)
address = f"127.0.0.1:{next(ports)}"
cluster[0].configure(listen=yaml.safe_load(cluster[0].config.read_text())["listen"] | {"kafka": address})
cluster.found()
settings = {"bootstrap.servers": address, "group.id": "fraud", "security.protocol": "SASL_PLAINTEXT",
            "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token}
cluster.must("gateway", "keygen", "cafe", "--out", ROOT / "cafe.key")
cluster.must("gateway", "add", "cafe", "--key", ROOT / "cafe.key")
cluster.fill(60)
if "--control" not in sys.argv:
    cluster.must("write", "--key", ROOT / "cafe.key", "of the other partition")


def handle(count):
    client, got = Consumer(settings), []
    client.assign([TopicPartition("weir-2", 0)]) if "--restart" in sys.argv else client.subscribe(["weir-2"])
    while len(got) < count and (message := client.poll(12)):
        need(not message.error(), f"the client got {message.error()}")
        if message.partition() == 0:
            got.append(message.offset())
    time.sleep(3)
    if "--restart" in sys.argv and count == 5:
        cluster[0].stop(signal.SIGTERM), cluster[0].start()
        need(wait(cluster[0].ready, 30), "the validator did not come back")
        cluster.must("write", "--key", ROOT / "cafe.key", "of the other partition")
        time.sleep(12)
    client.close()
    return got


need(handle(5) == [1, 2, 3, 4, 5], "the first member did not get its records")
print("librdkafka", libversion()[0], "\n" + cluster.must("consumer", "list"))
second = handle(55)
missing = set(range(6, 61)) - set(second)
want(not missing, f"the first member handled 5 of 60 records and closed, and {len(missing)} were never given to the group again")
finish("the next member got the rest")
