"""v1 and v2 have Kafka ports. Only v3, which has none, has `archive_identity`. A member of a group handles five records and pauses
its partition, as a program does whose database is down. Positions 1 to 15 are archived and trimmed, and the member resumes.
Its shard must be listed as trimmed, and --skip-trimmed must free it.

With --control the member is closed during the trim, and a new one starts after it. --old runs release 0.5.0.
"""
from lab import *
import cluster as rig
from confluent_kafka import Consumer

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
cluster.must("archive", "set", f"file://{vault}", "--recipient", recipient)
cluster.fill(5)
got, errors = [], set()


def member():
    client = Consumer({"bootstrap.servers": ",".join(v.kafka for v in brokers), "group.id": "fraud", "security.protocol": "SASL_PLAINTEXT",
                       "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token, "log_level": 0})
    client.subscribe(["weir-1"])
    return client


def poll():
    if (message := client.poll(0.05)) is not None:
        errors.add(message.error().name()) if message.error() else got.append(message.offset())


def listed():
    return cluster.must("consumer", "list", "fraud").splitlines()[-1]


client = member()
need(wait(lambda: poll() or 5 in got, 30, 0), "the member did not get its first records")
client.commit(asynchronous=False)
if "--control" in sys.argv:
    client.close()
    need(wait(lambda: "idle" in listed(), 30, 0.5), "the group did not become idle")
else:
    client.pause(client.assignment())
    wait(poll, 2, 0)
cluster.fill(15)
cluster.must("archive", "status", "--wait", "1m")
need(wait(lambda: cluster.weir("trim", "--through", 15, "--yes").returncode == 0, 60, 1), "the trim failed")
need(cluster.whole(), "the cluster is not whole")
if "--control" in sys.argv:
    client = member()
else:
    client.resume(client.assignment())
wait(lambda: poll() or errors, 25, 0)
need(got == [1, 2, 3, 4, 5], f"the member got {got}")
want("TOPIC_AUTHORIZATION_FAILED" in errors or "--control" in sys.argv, f"the member was not told, and has the errors {sorted(errors)}")
want(wait(lambda: poll() or "trimmed" in listed(), 10), f"the member got no record and the errors {sorted(errors)}, and its shard is listed as: {listed()}")
said = cluster.must("consumer", "resume", "fraud", "--skip-trimmed")
want(wait(lambda: poll() or 20 in got, 25, 0), f"--skip-trimmed said '{said}', and the member still has only {got}")
finish(f"the group got {got}")
