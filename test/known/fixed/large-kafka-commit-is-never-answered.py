"""A Kafka commit for 1,024 partitions, each with the 256 bytes of metadata that the manual allows, is neither kept nor refused.

With --control it has no metadata. --old runs release 0.5.0."""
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
cluster.must("consumer", "add", "fraud", "--shards", 1024)
client = kafka.KafkaConsumer(bootstrap_servers=[v.kafka for v in cluster], group_id="fraud", enable_auto_commit=False, security_protocol="SASL_PLAINTEXT",
                             sasl_mechanism="PLAIN", sasl_plain_username="weir", sasl_plain_password=cluster.token, api_version=(2, 4, 0))
offsets = {kafka.TopicPartition("weir-1024", p): kafka.OffsetAndMetadata(4, "" if control else "m" * 256) for p in range(1024)}
commit = threading.Thread(target=client.commit, args=[offsets], daemon=True)
commit.start(), commit.join(20)
want(not commit.is_alive(), f"the commit has no answer after 20 s; the validators say {[v.last_words() for v in cluster]}")
kept = client.committed(kafka.TopicPartition("weir-1024", 1023), metadata=True)
want(kept == offsets[kafka.TopicPartition("weir-1024", 1023)], f"the last partition has {kept}")
finish("the commit was kept")
