"""Every validator has a Kafka port, and only v3 has `archive_identity`. v3 restarts while a group runs. After that no further member can join the group.

--control gives every validator the key. --old runs release 0.5.0.
"""
from lab import *
import cluster as rig

if "--old" in sys.argv:
    rig.WEIR = WEIR_0_5_0
cluster = Cluster(3)
vault, key, holder = ROOT / "vault", ROOT / "archive.key", cluster[2]
vault.mkdir()
recipient = cluster.must("archive", "keygen", key).strip()
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
for v in cluster if "--control" in sys.argv else [holder]:
    v.configure(archive_identity=str(key))
cluster.found()
cluster.must("archive", "set", f"file://{vault}", "--recipient", recipient)
from confluent_kafka import Consumer
clients, got = [], []
def join():
    clients.append(Consumer({"bootstrap.servers": ",".join(v.kafka for v in cluster), "group.id": "fraud", "security.protocol": "SASL_PLAINTEXT",
                              "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token, "log_level": 0}))
    clients[-1].subscribe(["weir-2"])
def poll():
    for client in clients:
        if (m := client.poll(.05)) is not None: got.append(m.error() or m.offset())
    return all(client.assignment() for client in clients)
join()
need(wait(poll, 30), "the first member did not join")
holder.stop(signal.SIGTERM)
wait(lambda: poll() and False, 20)
holder.start()
need(cluster.whole(), "v3 did not return")
print(cluster.must("consumer", "list", "fraud"))
join()
cluster.fill(5)
t=time.time()
ok = wait(poll, 60)
print(time.time()-t, got, cluster.must("consumer", "list", "fraud"), holder.last_words())
want(ok, f"60 s after v3 was back, a second member had not joined; v3 says: {holder.last_words()}")
finish("the second member joined")
