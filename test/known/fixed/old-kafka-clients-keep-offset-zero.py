"""A Kafka client with a version of Fetch below 11 stays at offset 0 until its partition has a record, so a new connection skips a trim.

kafka-python 2.0, with no group, reads an empty partition from its beginning and stores its position. It starts again there
after 30 records have committed and 20 are trimmed. --control gives it one record at first.
--renamed gives it another `client_id`, and --trimmed starts it in a log that has been trimmed. --latest-first asks for the latest offset first.
"""
from lab import *
import kafka

cluster = Cluster()
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
need(cluster.whole(), "the cluster did not become whole")
partition = kafka.TopicPartition("weir-1", 0)


def read(offset):
    client = kafka.KafkaConsumer(bootstrap_servers=[v.kafka for v in cluster], consumer_timeout_ms=4000, security_protocol="SASL_PLAINTEXT",
                                 sasl_mechanism="PLAIN", sasl_plain_username="weir", sasl_plain_password=cluster.token,
                                 **{"client_id": "books"} if "--renamed" in sys.argv else {})
    client.assign([partition])
    "--latest-first" in sys.argv and client.end_offsets([partition])
    client.seek_to_beginning() if offset is None else client.seek(partition, offset)
    return [message.offset for message in client], client.position(partition)


if "--control" in sys.argv:
    cluster.fill(1)
if "--trimmed" in sys.argv:
    cluster.fill(5)
    cluster.must("trim", "--through", 5, "--yes")
_, stored = read(None)
cluster.fill(30)
cluster.must("trim", "--through", 20, "--yes")
try:
    got, _ = read(stored)
except kafka.errors.TopicAuthorizationFailedError:
    finish("the client was told of the trim")
want(not got, f"from its stored offset {stored}, the client went on at {got[:1]} with no error")
finish("the client skipped nothing")
