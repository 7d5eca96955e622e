"""Only v3 has `archive_identity`, for an auditor. A new Kafka group, and a client that reads from the beginning, get no record at all,
not even a live one, from the partitions that v1 and v2 lead. No error comes, and no validator logs why.

--control gives every validator the key. --old runs release 0.5.0.
"""
from lab import *
import cluster as rig

if "--old" in sys.argv:
    rig.WEIR = WEIR_0_5_0
cluster = Cluster(3)
vault, key = ROOT / "vault", ROOT / "archive.key"
vault.mkdir()
recipient = cluster.must("archive", "keygen", key).strip()
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
for v in cluster if "--control" in sys.argv else cluster[2:]:
    v.configure(archive_identity=str(key))
cluster.found()
for name in "abc":
    cluster.must("gateway", "keygen", name, "--out", ROOT / f"{name}.key")
    cluster.must("gateway", "add", name, "--key", ROOT / f"{name}.key")


def write(word):
    for name in "abc":
        cluster.must("write", *["--new-job"] * ("--old" not in sys.argv), "--key", ROOT / f"{name}.key", input="".join(f"{word}-{name}{i}\n" for i in range(5)))


write("archived")
cluster.must("archive", "set", f"file://{vault}", "--recipient", recipient)
write("live")
cluster.must("archive", "status", "--wait", "1m")
need(wait(lambda: cluster.weir("trim", "--through", 15, "--yes").returncode == 0, 60, 1), "the trim failed")
kcat = ["kcat", "-u", "-q", "-b", ",".join(v.kafka for v in cluster), "-X", "security.protocol=SASL_PLAINTEXT", "-X", "sasl.mechanism=PLAIN",
        "-X", "sasl.username=weir", "-X", f"sasl.password={cluster.token}"]
readers = {"a new group": ["-G", "fraud", "weir-3"], "a client with no group": ["-C", "-t", "weir-3", "-o", "beginning"]}
for who, words in readers.items():
    spawn(*kcat, *words, stdout=open(ROOT / who, "w"), stderr=open(ROOT / f"{who}.err", "w"))
live = lambda who: len({line for line in (ROOT / who).read_text().split() if line.startswith("live")})
wait(lambda: all(live(who) == 15 for who in readers), 40, 0.5)
print(cluster.must("consumer", "list", "fraud"))
print("logged:", [line for v in cluster for line in v.log.read_text().splitlines() if "Kafka" in line or "archive_identity" in line])
for who in readers:
    errors = (ROOT / f"{who}.err").read_text()
    want(live(who) == 15 or "uthoriz" in errors, f"{who} had {live(who)} of 15 live records after 40 s; kcat's errors: {errors!r}")
finish("both got every live record, or were told why not")
