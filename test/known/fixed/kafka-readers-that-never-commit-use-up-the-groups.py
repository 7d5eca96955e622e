"""A confluent-kafka job assigns its own partitions and never commits. The library demands a group.id, so it gives a random one.
Each run now leaves a consumer behind, and once they fill their half of the limits, this job and every new group are refused.

--control gives one group.id to all runs. --old runs release 0.5.0.
"""
from lab import *
import cluster as rig
from concurrent.futures import ThreadPoolExecutor
from confluent_kafka import Consumer, TopicPartition

if "--old" in sys.argv:
    rig.WEIR = WEIR_0_5_0
cluster = Cluster()
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
cluster.fill(3)


def read(group, joins=False):
    client = Consumer({"bootstrap.servers": ",".join(v.kafka for v in cluster), "group.id": group, "enable.auto.commit": False, "auto.offset.reset": "earliest",
                       "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token})
    client.subscribe(["weir"]) if joins else client.assign([TopicPartition("weir", p) for p in range(8)])
    message = client.poll(20)
    client.close()
    return "nothing" if message is None else message.error().name() if message.error() else "a record"


with ThreadPoolExecutor(6) as pool:
    runs = collections.Counter(pool.map(lambda _: read("job" if "--control" in sys.argv else f"job-{uuid.uuid4()}"), range(134)))
group = read("fraud", joins=True)
want(set(runs) == {"a record"} and group == "a record", f"134 runs of the job got {dict(runs)}, and then a real new group got {group}")
finish("every run, and the new group, got a record")
