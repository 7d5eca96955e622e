"""A running Kafka client that assigns its own partitions, and has committed nothing for ten seconds, can still undo `weir consumer resume --from`.

It handles ten records and commits. Once its shard is idle, the consumer is moved back to position 5. The client then handles one
more record and commits again. --control ends the client before the move, as the manual says.
"""
from lab import *
import kafka

cluster = Cluster()
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
need(cluster.whole(), "the cluster did not become whole")


def start(user="weir"):
    client = kafka.KafkaConsumer(bootstrap_servers=[v.kafka for v in cluster], group_id="fraud", enable_auto_commit=False, consumer_timeout_ms=4000,
                                 security_protocol="SASL_PLAINTEXT", sasl_mechanism="PLAIN", sasl_plain_username=user, sasl_plain_password=cluster.token)
    client.assign([kafka.TopicPartition("weir-1", 0)])
    return client


def handle(client):
    got = [message.offset for message in client]
    client.commit()
    return got


cluster.fill(10)
client = start()
need(wait(lambda: 10 in handle(client), 30), "the client did not get ten records")
user = move_group(cluster, "fraud", 5)
cluster.fill(1)
try:
    got = [] if "--control" in sys.argv else handle(client)
except kafka.errors.GroupAuthorizationFailedError:
    got = []
client.close()
got += handle(start(user))
want(5 in got, f"after the move back to position 5, the group got only {got}")
finish("the group read again from position 5")
