"""A Kafka client picks one partition. While it is idle, the consumer is moved back to position 5, and the validators are restarted one by one.
A client for the other partition then starts. The first, which has never fetched its offsets again, commits, and so undoes the move of its partition.

With --control no other client starts.
"""
from lab import *
from confluent_kafka import Consumer, KafkaException, TopicPartition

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


def start(partition):
    client = Consumer(settings | {"enable.auto.commit": False, "log_level": 0})
    client.assign([TopicPartition("weir-2", partition)])
    return client


def handle(client, through, seconds=15):
    got, end = [], time.monotonic() + seconds
    while through not in got and time.monotonic() < end:
        if (message := client.poll(0.5)) is not None and not message.error():
            got.append(message.offset())
    for _ in range(8 if got else 0):
        try:
            print("handled", got, "and committed", client.commit(asynchronous=False))
            break
        except KafkaException as error:
            print(error)
            time.sleep(1)
    return got


cluster.fill(10)
stale = start(0)
need(10 in handle(stale, 10), "the client did not get ten records")
settings["sasl.username"] = move_group(cluster, "fraud", 5)
for v in cluster:
    v.stop(signal.SIGTERM), v.start()
    need(wait(v.ready, 30) and cluster.whole(), "the cluster did not become whole again")
if not control:
    other = start(1)
    handle(other, None, 4)
cluster.fill(1)
got = handle(stale, 11)
need(got == [11], f"the running client got {got}")
stale.close()
cluster.fill(1)
got += handle(start(0), 12)
want(5 in got, f"after the move back to position 5, the group got only {got}")
finish("the group read again from position 5")
