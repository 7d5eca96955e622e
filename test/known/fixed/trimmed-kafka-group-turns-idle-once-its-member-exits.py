"""v1 and v2 have Kafka ports. Only v3, which has none, has `archive_identity`. A trim passes a member that has paused. It resumes, gets
the error, and exits, as most programs would. Its shard must stay trimmed, and --skip-trimmed must free it.

With --control the member stays.
"""
from lab import *
from confluent_kafka import Consumer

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
client.pause(client.assignment())
wait(poll, 2, 0)
cluster.fill(15)
cluster.must("archive", "status", "--wait", "1m")
need(wait(lambda: cluster.weir("trim", "--through", 15, "--yes").returncode == 0, 60, 1), "the trim failed")
client.resume(client.assignment())
need(wait(lambda: poll() or errors and "trimmed" in listed(), 25, 0), f"the member has the errors {errors}, and is listed as {listed()}")
if "--control" not in sys.argv:
    client.close()
    need(wait(lambda: "kafka-" not in listed(), 30, 0.5), "the group did not end")
    time.sleep(2)
want("trimmed" in listed(), f"the shard is listed as: {listed()}")
said = cluster.must("consumer", "resume", "fraud", "--skip-trimmed")
if "--control" not in sys.argv:
    client = member()
errors.clear()
want(wait(lambda: poll() or 20 in got, 20, 0), f"--skip-trimmed said '{said}', and the next member got only {sorted(errors)}")
finish(f"the group got {got}")
