"""Two members share a group, each with its own token, as in a rotation. `weir consumer set --allow` then names only the new token.
The other member keeps its partitions and cannot commit, so the allowed one never gets their records, and their cursors stand still.

--control removes the old token instead.
"""
from lab import *

cluster = Cluster()
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
for name in "ab":
    cluster.must("gateway", "keygen", name, "--out", ROOT / f"{name}.key")
    cluster.must("gateway", "add", name, "--key", ROOT / f"{name}.key")
cluster.must("consumer", "add", "fraud", "--shards", 2, "--allow", "old,new")
for who in "old", "new":
    token = cluster.must("token", "add", who).strip()
    spawn("kcat", "-u", "-b", ",".join(v.kafka for v in cluster), "-X", "security.protocol=SASL_PLAINTEXT", "-X", "sasl.mechanism=PLAIN", "-X", "sasl.username=weir",
          "-X", f"sasl.password={token}", "-X", "session.timeout.ms=6000", "-X", "heartbeat.interval.ms=1000", "-G", "fraud", "weir-2",
          stdout=open(ROOT / who, "w"), stderr=open(ROOT / f"{who}.err", "w"))
got = lambda who, word: {line for line in (ROOT / who).read_text().split() if line.startswith(word)}


def write(word):
    for name in "ab":
        cluster.must("write", "--new-job", "--key", ROOT / f"{name}.key", input="".join(f"{word}-{name}{i}\n" for i in range(5)))


time.sleep(10)
write("before")
need(wait(lambda: len(got("old", "before")) == len(got("new", "before")) == 5, 15), "the members do not share the partitions")
print(cluster.must(*(["token", "remove", "old"] if "--control" in sys.argv else ["consumer", "set", "fraud", "--allow", "new"])))
time.sleep(2)
write("after")
wait(lambda: len(got("new", "after")) == 10, 45, 0.5)
print(cluster.must("consumer", "list", "fraud"), (ROOT / "old.err").read_text()[-500:])
want(len(got("new", "after")) == 10, f"45 s later the only allowed member had {len(got('new', 'after'))} of 10 new records, and the other had taken {len(got('old', 'after'))}")
finish("the allowed member got every record")
