"""A consumer is moved back with all clients stopped, as the manual says. A Kafka client that picks its partitions then starts, fetches the offsets, reads
and commits. One partition is quiet. Later the validators restart one by one, and from then on every commit is refused as one that would undo the move.

With --control the consumer was never moved. --old runs release 0.5.0.
"""
from lab import *
import kafka

control = "--control" in sys.argv
if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
cluster = Cluster()
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
need(cluster.whole(), "the cluster did not become whole")
cluster.fill(10)
cluster.must("consumer", "add", "fraud", "--shards", 2, "--from", 5 if control else 9)
user = "weir" if control else move_group(cluster, "fraud", 5)
client = kafka.KafkaConsumer(bootstrap_servers=[v.kafka for v in cluster], group_id="fraud", enable_auto_commit=False, consumer_timeout_ms=1000, api_version=(2, 4, 0),
                             security_protocol="SASL_PLAINTEXT", sasl_mechanism="PLAIN", sasl_plain_username=user, sasl_plain_password=cluster.token)
client.assign([kafka.TopicPartition("weir-2", p) for p in (0, 1)])
got, errors = [], collections.Counter()


def commits(through):
    got.extend(message.offset for message in client)
    try:
        return through in got and client.commit() is None
    except kafka.errors.KafkaError as error:
        errors[type(error).__name__] += 1


for through in 11, 12:
    cluster.fill(1)
    need(wait(lambda: commits(through), 20) and got[0] == 5, f"the client got {got} and {dict(errors)}")
for v in cluster:
    v.stop(signal.SIGTERM), v.start()
    need(wait(v.ready, 30) and cluster.whole(), "the cluster did not become whole again")
cluster.fill(1)
committed = wait(lambda: commits(13), 25)
need(13 in got, f"the client got only {got}")
want(committed, f"the client read on from the move and committed twice; after the restarts it could not commit for 25 s: {dict(errors)}")
finish("the client committed")
