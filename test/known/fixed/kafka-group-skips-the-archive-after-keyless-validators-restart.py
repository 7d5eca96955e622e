"""Every validator has a Kafka port, and only v3 has `archive_identity`. The archive serves positions 1 to 15, and the log holds 16 to 20.
All three restart, and v3 is the last to return. Kafka groups that first join meanwhile begin at 16, for good and with no error.

--control restarts only v3. --upgrade has no fault: the cluster began on 0.5.0, and v3 runs throughout, but has yet to be upgraded.
"""
from lab import *
import cluster as rig
from confluent_kafka import Consumer

upgrade = "--upgrade" in sys.argv
if upgrade:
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
cluster.must("archive", "set", f"file://{vault}", "--recipient", recipient)
cluster.must("archive", "status", "--wait", "1m")
need(wait(lambda: cluster.weir("trim", "--through", 15, "--yes").returncode == 0, 60, 1), "the trim failed")
need(len(records(cluster, "--from", 1, "--endpoint", holder.url)) == 20, "v3 does not serve the archive")
time.sleep(3)

rig.WEIR = WEIR
if not upgrade:
    holder.stop(signal.SIGTERM)
for v in [] if "--control" in sys.argv else cluster[:2]:
    v.stop(signal.SIGTERM)
    v.start()
    need(wait(v.ready, 30), f"{v.name} did not return")
time.sleep(2)
clients, got, errors = {}, collections.defaultdict(list), set()
for name in (f"fraud-{i}" for i in range(6)):  # so that each validator coordinates some
    clients[name] = Consumer({"bootstrap.servers": ",".join(v.kafka for v in cluster), "group.id": name, "security.protocol": "SASL_PLAINTEXT",
                              "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token, "log_level": 0})
    clients[name].subscribe(["weir-1"])


def poll():
    for name, client in clients.items():
        if (message := client.poll(0.02)) is not None:
            errors.add(message.error().name()) if message.error() else got[name].append(message.offset())
    return all(20 in got[name] for name in clients)


wait(poll, 15, 0)
if not upgrade:
    holder.start()
need(cluster.whole(), "v3 did not return")
need(wait(poll, 40, 0), f"some groups did not reach the end: {dict(got)}, {errors}")
need(len(records(cluster, "--from", 1)) == 20, "the archive is not served")
firsts = [offsets[0] for offsets in got.values()]
want(set(firsts) == {1}, f"six new groups began at {firsts}, although the log is served from 1; their errors: {sorted(errors)}")
finish("every group got every record")
