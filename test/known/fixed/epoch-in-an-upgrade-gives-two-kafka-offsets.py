"""Two validators have been upgraded, and one runs 0.6.0. An upgraded one begins an epoch. All three must give the same Kafka offsets.
`weir vouch --after` must not report success at the one that ignores it, and 0.6.0 must not restore a backup of a dated restore.

With --control the third is upgraded too, and only the offsets are compared.
"""
from lab import *
import cluster as rig, struct

control = "--control" in sys.argv
rig.WEIR = WEIR_0_6_0
cluster = Cluster(3)
for v in cluster:
    v.kafka = next(ports)
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": f"127.0.0.1:{v.kafka}"})
cluster.found().fill(5)
need(cluster.whole(), "the cluster did not become whole")
rights = "--confirm-members", "--confirm-keys", "--token-sha256", hashlib.sha256(cluster.token.encode()).hexdigest()


def latest_offset(v):
    """Asks that very validator, which a library would not."""
    link = socket.create_connection(("127.0.0.1", v.kafka), 15).makefile("rwb")
    login = b"\0weir\0" + cluster.token.encode()
    for key, version, body in (17, 1, b"\0\5PLAIN"), (36, 0, struct.pack(">i", len(login)) + login), (2, 1, struct.pack(">iih6siiq", -1, 1, 6, b"weir-1", 1, 0, -1)):
        link.write(struct.pack(">ihhih", len(body) + 10, key, version, 1, 0) + body), link.flush()
        answer = link.read(int.from_bytes(link.read(4), "big"))
    return int.from_bytes(answer[-8:], "big", signed=True)


for v in cluster:
    v.stop()
    v.configure(runtime_dir=f"/dev/shm/rebooted-{v.name}")
rig.WEIR = WEIR
cluster[0].start(), cluster[1].start()
need(wait(lambda: cluster.weir("vouch", "--config", cluster[0].config, "--without", "v3", "--yes", *rights).returncode == 0, 30, 1), "the vouch failed")
rig.WEIR = WEIR if control else WEIR_0_6_0
cluster[2].start()
rig.WEIR = WEIR
cluster.epoch = cluster[0].call("/v1/info")[1]["epoch"]
need(cluster.epoch != 1 and cluster.whole(), "the cluster is not whole in a new epoch")
cluster.fill(2)
need(wait(lambda: min(map(latest_offset, cluster)) > 0, 15), "a validator gives no offset")
insist(len(set(offsets := list(map(latest_offset, cluster)))) == 1, f"the validators' latest offsets are {offsets}")
if control:
    finish("the offsets are the same")

ignored = cluster.weir("vouch", "--config", cluster[2].config, "--after", time.time_ns() // 1000, "--yes", *rights)
want(ignored.returncode != 0 and "older release" in ignored.stderr, f"with --after, the vouch began no epoch, and said: {ignored.stdout}{ignored.stderr}")

cluster.must("backup", ROOT / "mixed")
restore(cluster, ROOT / "mixed")
cluster.must("backup", ROOT / "dated")
for v in cluster:
    v.stop()
shutil.rmtree(cluster[0].data)
rig.WEIR = WEIR_0_6_0
old = cluster.weir("restore", ROOT / "dated", "--config", cluster[0].config, *rights)
want(old.returncode != 0 and "newer" in old.stderr, f"0.6.0 was given a backup of a dated restore, and said: {old.stdout}{old.stderr}")
finish("the offsets are the same, and 0.6.0 began no epoch after a dated one")
