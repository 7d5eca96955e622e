"""Two groups read the topic `weir` with default settings, one by kcat and one by confluent-kafka. One gateway writes about 50 times a second.
Another has written once, so its partition is quiet. There is no fault. Neither client may get an error, and both must get that gateway's next record.

With --control the second gateway writes only at the end. --old runs release 0.5.0.
"""
from lab import *
from confluent_kafka import Consumer

if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
cluster = Cluster(1)
address = f"127.0.0.1:{next(ports)}"
cluster[0].configure(listen=yaml.safe_load(cluster[0].config.read_text())["listen"] | {"kafka": address})
cluster.found()
cluster.must("gateway", "keygen", "cafe", "--out", ROOT / "cafe.key")
cluster.must("gateway", "add", "cafe", "--key", ROOT / "cafe.key")
"--control" in sys.argv or cluster.must("write", "--key", ROOT / "cafe.key", "first")
Load(cluster, pause=0.02)
login = {"security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token}
kcat = spawn("kcat", "-b", address, "-G", "audit", "-u", *(f"-X{k}={v}" for k, v in login.items()), "-f", "%k\n", "weir",
             stdout=open(ROOT / "got", "w"), stderr=open(ROOT / "said", "w"))
client, errors, got = Consumer(login | {"bootstrap.servers": address, "group.id": "fraud"}), [], []
client.subscribe(["weir"])


def poll():
    for message in client.consume(100, 0.2):
        errors.append(message.error()) if message.error() else got.append(message.value())


wait(poll, 20, 0)
need(len(got) > 100, "the group did not read")
cluster.must("write", "--key", ROOT / "cafe.key", "second")
want(wait(lambda: poll() or b"second" in got, 10), "confluent-kafka did not get the second record")
want(not errors, f"confluent-kafka got {len(errors)} errors, such as {errors[:1]}")
want(kcat.poll() is None, f"kcat exited with {kcat.poll()}: {(ROOT / 'said').read_text().splitlines()[-1]}")
client.close()
finish("both groups read on with no error")
