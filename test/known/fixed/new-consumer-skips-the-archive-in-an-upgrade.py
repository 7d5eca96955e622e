"""Two validators run this release and one 0.6.0, so the log is at level 5. The archive serves positions 1 to 50, and the log holds 51 to 60.
A new Kafka group that assigns its partition and commits nothing, and a consumer that is added then, silently start at 51.

--control finishes the upgrade first. --old upgrades nothing, and tries only the Kafka client.
"""
from lab import *
import cluster as rig
from confluent_kafka import Consumer, TopicPartition

old, control = "--old" in sys.argv, "--control" in sys.argv
rig.WEIR = WEIR_0_6_0
cluster = Cluster()
for v in cluster[:2]:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
(ROOT / "vault").mkdir()
cluster.must("archive", "set", f"file://{ROOT}/vault", "--no-encryption")
cluster.fill(60)
cluster.must("archive", "status", "--wait", "1m")
need(wait(lambda: cluster.weir("trim", "--through", 50, "--yes").returncode == 0, 60, 1), "the trim failed")
for v in [] if old else cluster if control else cluster[:2]:
    v.stop(signal.SIGTERM)
    rig.WEIR = WEIR
    v.start()
    time.sleep(2)
    need(cluster.whole(), f"{v.name} did not return")
if control:
    cluster.must("upgrade", "finish")
client = Consumer({"bootstrap.servers": cluster[0].kafka, "group.id": "cache", "enable.auto.commit": False, "security.protocol": "SASL_PLAINTEXT",
                   "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token})
client.assign([TopicPartition("weir-1", 0)])
message = client.poll(20)
client.close()
need(message is not None, "the client got nothing")
want(message.error() or message.offset() == 1, f"the Kafka client began at {message.offset()}")
if not old and (added := cluster.weir("consumer", "add", "audit", "--shards", 1, "--endpoint", cluster[0].url)).returncode == 0:
    position = cluster.must("consumer", "list", "audit").splitlines()[1].split()[3]
    want(position == "0" or "51" in added.stdout, f"a new consumer is at position {position}, and the command said only: {added.stdout}")
finish("both began at the oldest record that is served")
