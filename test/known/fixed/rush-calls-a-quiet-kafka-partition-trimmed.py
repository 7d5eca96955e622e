"""A Kafka client has the only record of its partition. The validator restarts, and in a rush a trim takes 3 MB of the other partition's records.
The client must be able to go on from its offset, since it has lost nothing.

With --control the trim comes after the rush.
"""
from rush import *
from confluent_kafka import Consumer, TopicPartition

cluster = Cluster(1, lab={"sync": "10ms", "mib_per_s": 4})
address = f"127.0.0.1:{next(ports)}"
cluster[0].configure(listen=yaml.safe_load(cluster[0].config.read_text())["listen"] | {"kafka": address})
found(cluster)
flood = lambda name, rate, seconds: Rush(cluster, [{"name": name, "mode": "once", "count": 1, "rate": rate, "size": 30_000, "window": 4096, "to": seconds}])
end = lambda: cluster[0].status()["last_position"]
flood("busy", 50, 2).report()
first = end()
for _ in range(10):  # its arrivals are random, and one try in seven has none
    flood("quiet", 1, 2).report()
    if (known := end()) > first:
        break
flood("busy", 50, 2).report()
through = end()
need(0 < first < known < through - 50, f"the log grew to {first}, {known} and {through}")


def first_answer():
    client = Consumer({"bootstrap.servers": address, "group.id": "unused", "enable.auto.commit": False, "enable.partition.eof": True, "log_level": 0,
                       "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token})
    client.assign([TopicPartition("weir-2", 1, known + 1)])
    return client.poll(20).error().name()


need(first_answer() == "_PARTITION_EOF", "the partition is not quiet")
cluster[0].stop(signal.SIGTERM), cluster[0].start()
need(cluster.whole(), "the validator did not come back")
rush = flood("busy", 1000, 8)
rush.at(4)
"--control" in sys.argv or cluster.must("trim", "--through", through, "--yes")
rush.report()
need_pace(rush.total("busy")["committed"] < rush.total("busy")["sent"], "there was no rush")
if "--control" in sys.argv:
    time.sleep(5)
    cluster.must("trim", "--through", through, "--yes")
want((said := first_answer()) == "_PARTITION_EOF", f"the trim took nothing that the client lacked, but it got {said}")
finish("the client read on")
