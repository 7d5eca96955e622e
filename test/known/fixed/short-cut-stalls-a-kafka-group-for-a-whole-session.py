"""Twelve groups have one confluent-kafka member each, with default timeouts, and commit what they handle. A follower that coordinates
some of them is cut off for three seconds, up to four times. Each group must read on within 25 s of a cut.

With --control the cut lasts eight seconds, so that the leases run out. --old runs release 0.5.0.
"""
from lab import *
from confluent_kafka import Consumer

if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
GROUPS, SECONDS, PATIENCE = [f"g{i}" for i in range(12)], 8 if "--control" in sys.argv else 3, 25
cluster = Cluster(lab={})
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
need(cluster.whole(), "the cluster did not become whole")
reached, ended = dict.fromkeys(GROUPS, 0), threading.Event()


def member(group):
    client = Consumer({"bootstrap.servers": ",".join(v.kafka for v in cluster), "group.id": group, "security.protocol": "SASL_PLAINTEXT",
                       "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": cluster.token, "log_level": 0})
    client.subscribe(["weir-1"])
    while not ended.is_set():
        if (message := client.poll(0.2)) is not None and not message.error():
            reached[group] = message.offset()
            client.commit(message)


def behind(seconds):
    """The groups that do not get a new record in time."""
    position = cluster.write()["position"]
    lacking = lambda: [g for g in GROUPS if reached[g] < position]
    wait(lambda: not lacking(), seconds)
    return lacking()


threads = [threading.Thread(target=member, args=[group], daemon=True) for group in GROUPS]
atexit.register(lambda: [ended.set(), *(thread.join(10) for thread in threads)])  # no poll may outlast the interpreter
for thread in threads:
    thread.start()
    time.sleep(0.25)  # so that their heartbeats are spread out
need(not behind(30), "the groups did not start")
Load(cluster, pause=0.2)
for _ in range(2 if "--control" in sys.argv else 4):
    need(cluster.whole(), "the cluster did not heal")
    leader, listed = cluster.leader(), cluster.must("consumer", "list")
    follower = max((v for v in cluster if v is not leader), key=lambda v: listed.count("kafka-" + v.name))
    for v in cluster:
        v.faults(mute=[p.name for p in cluster if (p is follower) != (v is follower)])
    time.sleep(SECONDS)
    for v in cluster:
        v.faults()
    healed = time.monotonic()
    time.sleep(4)
    if stalled := behind(PATIENCE - 4):
        behind(40)
        insist(False, f"after a cut of {SECONDS} s, {len(stalled)} of the follower's {listed.count('kafka-' + follower.name)} groups got nothing for {time.monotonic() - healed:.0f} s")
finish("every group read on")
