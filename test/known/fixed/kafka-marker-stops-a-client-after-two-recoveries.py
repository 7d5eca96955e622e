"""A Kafka client that keeps its own offsets has every record. The log is twice restored from a backup that holds everything, with no write between.
No record is undone, but the client is stopped for good, as if one had been.

--control writes one record between the restores. --old runs release 0.5.0.
"""
from lab import *
import cluster as rig
from confluent_kafka import Consumer, TopicPartition

if "--old" in sys.argv:
    rig.WEIR = WEIR_0_5_0
cluster = Cluster(3)
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found().fill(10)
client = Consumer({"bootstrap.servers": ",".join(v.kafka for v in cluster), "group.id": "unused", "enable.auto.commit": False, "security.protocol": "SASL_PLAINTEXT",
                   "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token, "log_level": 0, "reconnect.backoff.max.ms": 500})
client.assign([TopicPartition("weir-1", 0, 1)])
got, errors = [], set()


def has(count):
    if (message := client.poll(0.05)) is not None:
        errors.add(message.error().name()) if message.error() else got.append(message.offset())
    return len(got) >= count


need(wait(lambda: has(10), 20, 0), "the client did not read the log")
for turn in 1, 2:
    cluster.must("backup", ROOT / f"backup-{turn}")
    restore(cluster, ROOT / f"backup-{turn}")
    if "--control" in sys.argv:
        cluster.fill(1)
    wait(lambda: has(99), 8, 0)
cluster.fill(5)
count = len(records(cluster))
need(count == len(cluster.acked), "a restore lost records")
want(wait(lambda: has(count), 20, 0), f"no record was undone, but the client stopped at {len(got)} of {count} records, with {sorted(errors)}")
finish("the client read on")
