"""v1 and v2 have Kafka ports. Only v3, which has none, has `archive_identity`. The log holds positions 16 to 20.
A group that is added with `weir consumer add` is refused, though it is listed as idle, and --skip-trimmed does not free it.

--control lets the group make its own consumer. --assign has the client pick its partition. --old runs release 0.5.0.
"""
from lab import *
import cluster as rig
from confluent_kafka import Consumer, TopicPartition

if "--old" in sys.argv:
    rig.WEIR = WEIR_0_5_0
cluster = Cluster(3)
vault, key, brokers = ROOT / "vault", ROOT / "archive.key", cluster[:2]
vault.mkdir()
recipient = cluster.must("archive", "keygen", key).strip()
for v in brokers:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster[2].configure(archive_identity=str(key))
cluster.found()
cluster.fill(20)
cluster.must("archive", "set", f"file://{vault}", "--recipient", recipient)
cluster.must("archive", "status", "--wait", "1m")
need(wait(lambda: cluster.weir("trim", "--through", 15, "--yes").returncode == 0, 60, 1), "the trim failed")
need(cluster.whole(), "the cluster is not whole")
if "--control" not in sys.argv:
    cluster.must("consumer", "add", "fraud", "--shards", 1)
client = Consumer({"bootstrap.servers": ",".join(v.kafka for v in brokers), "group.id": "fraud", "security.protocol": "SASL_PLAINTEXT",
                   "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token, "log_level": 0})
assign = lambda: "--assign" in sys.argv and client.assign([TopicPartition("weir-1", 0)])
assign() if "--assign" in sys.argv else client.subscribe(["weir-1"])
got, errors = [], set()


def poll():
    if (message := client.poll(0.05)) is not None:
        errors.add(message.error().name()) if message.error() else got.append(message.offset())
    return 20 in got


if not wait(lambda: poll() or errors, 20, 0) or errors:
    want("trimmed" in (listed := cluster.must("consumer", "list", "fraud")), f"the group got {sorted(errors)}, and is listed as {listed}")
    want("positions 1 to 15 are given up" in (said := cluster.must("consumer", "resume", "fraud", "--skip-trimmed")), f"the resume said: {said}")
    assign()  # which does not ask for its offsets again by itself
want(wait(poll, 20, 0), f"a new group got no record, but {sorted(errors)}; it is listed as {cluster.must('consumer', 'list', 'fraud').splitlines()[-1]}")
finish(f"the group got {got}")
