"""Every validator has a Kafka port, and only v3 has `archive_identity`. The archive serves positions 1 to 15, and the log holds 16 to 20.
A Kafka group that first joins while v3 restarts silently begins at 16, for good. One that was in the archive gets the error of a trimmed shard.

--control leaves v3 running. --old runs release 0.5.0.
"""
from lab import *
import cluster as rig
from confluent_kafka import Consumer

control = "--control" in sys.argv
if "--old" in sys.argv:
    rig.WEIR = WEIR_0_5_0
cluster = Cluster(3)
vault, key, holder = ROOT / "vault", ROOT / "archive.key", cluster[2]
vault.mkdir()
recipient = cluster.must("archive", "keygen", key).strip()
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
holder.configure(archive_identity=str(key))
cluster.found()
cluster.fill(20)
cluster.must("consumer", "add", "slow", "--shards", 1)
cluster.must("archive", "set", f"file://{vault}", "--recipient", recipient)
cluster.must("archive", "status", "--wait", "1m")
need(wait(lambda: cluster.weir("trim", "--through", 15, "--yes").returncode == 0, 60, 1), "the trim failed")
need(len(records(cluster, "--from", 1, "--endpoint", holder.url)) == 20, "v3 does not serve the archive")
time.sleep(3)
if not control:
    holder.stop(signal.SIGTERM)
time.sleep(2)
clients, got, errors = {}, collections.defaultdict(list), collections.defaultdict(set)
for name in "new", "slow":
    clients[name] = Consumer({"bootstrap.servers": ",".join(v.kafka for v in cluster), "group.id": name, "security.protocol": "SASL_PLAINTEXT",
                              "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token, "log_level": 0})
    clients[name].subscribe(["weir-1"])


def poll():
    for name, client in clients.items():
        if (message := client.poll(0.05)) is not None:
            errors[name].add(message.error().name()) if message.error() else got[name].append(message.offset())
    return all(20 in got[name] for name in clients)


wait(poll, 10, 0)
if not control:
    holder.start()
need(cluster.whole(), "v3 did not return")
wait(poll, 30, 0)
print(dict(got), dict(errors), cluster.must("consumer", "list"))
need(got["new"], "the new group got nothing")
want(got["new"][0] == 1, f"the new group began at {got['new'][0]}, although v3 serves the log from 1; its errors: {sorted(errors['new'])}")
want("GROUP_AUTHORIZATION_FAILED" not in errors["slow"], "a group whose cursor is in the archive got GROUP_AUTHORIZATION_FAILED")
finish("both groups got every record")
