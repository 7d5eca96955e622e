"""A static member of a cooperative Kafka group dies while it hands partitions to a newcomer, and is restarted. Nobody ever gets those partitions.

With --control it dies once the newcomer has them. --old runs release 0.5.0.
"""
from lab import *

control = "--control" in sys.argv
if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
cluster = Cluster()
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
need(cluster.whole(), "the cluster did not become whole")
settings = {"bootstrap.servers": ",".join(v.kafka for v in cluster), "group.id": "fraud", "security.protocol": "SASL_PLAINTEXT",
            "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token}
cluster.must("gateway", "keygen", "cafe", "--out", ROOT / "cafe.key")
cluster.must("gateway", "add", "cafe", "--key", ROOT / "cafe.key")
MEMBER = """
import json, sys, time
from confluent_kafka import Consumer
say = lambda *words: print(*words, flush=True)
def revoked(client, parts):
    say("revoking", *[p.partition for p in parts])
    time.sleep(3)  # it finishes its work on them
client = Consumer(json.loads(sys.argv[1]))
client.subscribe(["weir-2"], on_assign=lambda c, parts: parts and say("assigned", *[p.partition for p in parts]), on_revoke=revoked)
while True:
    if (message := client.poll(0.2)) is not None:
        say("error", message.error()) if message.error() else say("got", message.value().decode())
"""
said = lambda *names: "".join((ROOT / name).read_text() for name in names)


def start(name):
    own = {"group.instance.id": name, "partition.assignment.strategy": "cooperative-sticky", "session.timeout.ms": 15000, "log_level": 0}
    return spawn(sys.executable, "-c", MEMBER, json.dumps(settings | own), stdout=open(ROOT / name, "a"))


one = start("one")
need(wait(lambda: "assigned" in said("one"), 30), "the first member got no partitions")
start("two")
need(wait(lambda: "assigned" in said("two") if control else "revoking" in said("one"), 30), "no partition was handed over")
one.kill(), one.wait()
start("one")
need(wait(lambda: said("one").count("assigned") > 1, 30), "the restarted member got no partition")
cluster.must("write", "from-shop")
cluster.must("write", "--key", ROOT / "cafe.key", "from-cafe")
missing = lambda: [text for text in ("from-shop", "from-cafe") if text not in said("one", "two")]
wait(lambda: not missing(), 50)
print("one:", said("one").splitlines(), "two:", said("two").splitlines())
print(cluster.must("consumer", "list"))
want(not missing(), f"after 50 s, or three sessions, with both members running, neither has got {missing()}")
finish("both partitions are read")
