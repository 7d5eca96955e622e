"""One Kafka client that has fallen behind a trim uses up every validator's readers for good, so nobody can read the log until they restart.

A franz-go member with default settings is paused for a few seconds, while each of its 8 partitions gets a record and
those are trimmed. It wakes, polls for up to 70 s, and is killed. --control trims nothing.
--archive has the trimmed records in an archive, which is out of reach until the member is killed.
"""
from lab import *

SHARDS, PATIENCE = 8, 70
tool("go", "build", "-C", "test/kafka", "-o", ROOT / "franz", "./programs/member")
archive, vault = "--archive" in sys.argv, ROOT / "vault"
cluster = Cluster()
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
if archive:
    vault.mkdir(), cluster.must("archive", "set", f"file://{vault}", "--no-encryption")
keys = [cluster.key] + [ROOT / f"g{i}.key" for i in range(1, SHARDS)]
for key in keys[1:]:
    cluster.must("gateway", "keygen", key.stem, "--out", key), cluster.must("gateway", "add", key.stem, "--key", key)


def readers():
    lines = [line for v in cluster for line in v.send("/metrics").getresponse().read().decode().splitlines()]
    return [int(line.split()[1]) for line in lines if line.startswith("weir_readers ")]


cluster.fill(1)
member = spawn(ROOT / "franz", ",".join(v.kafka for v in cluster), cluster.token, stdout=open(ROOT / "member", "w"))
need(wait(lambda: (ROOT / "member").read_text() and sum(readers()) >= SHARDS, 30), "the member did not start to read")
member.send_signal(signal.SIGSTOP)
time.sleep(1)
for key in keys + keys[:1]:
    cluster.must("write", "--key", key, "pay")
need("--control" in sys.argv or wait(lambda: cluster.weir("trim", "--through", SHARDS + 1, "--yes").returncode == 0, 25, 1), "the trim failed")
archive and vault.rename(ROOT / "away")
member.send_signal(signal.SIGCONT)
began = time.monotonic()
wait(lambda: min(readers()) >= 1024, PATIENCE, 1)
took = time.monotonic() - began
member.kill(), member.wait()
archive and (ROOT / "away").rename(vault)
wait(lambda: not any(readers()), 15, 1)

read = cluster.weir("read")
want(not any(readers()), f"the member ran for {took:.0f} s, and with no client left the validators count {readers()} readers")
want(read.returncode == 0, f"`weir read` exits with {read.returncode}: {read.stderr}")
finish("the validators have all their readers back")
