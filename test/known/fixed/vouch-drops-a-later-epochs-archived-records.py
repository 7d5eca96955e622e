"""A restored cluster commits and archives eight writes. Its folders are then lost, and those from before the restore are started. The archive holds more
than they do, so `weir vouch` with no --drop-archived must be refused.

With --control there is no restore: the folders go back within one epoch."""
from lab import *

cluster = Cluster(3).found()
(ROOT / "vault").mkdir()
cluster.must("archive", "set", f"file://{ROOT}/vault", "--no-encryption")
cluster.fill(100)
cluster.must("backup", ROOT / "backup")
for v in cluster:
    v.stop(signal.SIGTERM)
    if "--control" in sys.argv:
        shutil.copytree(v.data, v.folder / "aside")
    else:
        v.data.rename(v.folder / "aside"), v.data.mkdir()
[v.start() for v in cluster] if "--control" in sys.argv else restore(cluster, ROOT / "backup")
cluster.fill(8)
print(cluster.must("archive", "status", "--wait", "30s"))
for v in cluster:
    v.stop(signal.SIGTERM)
for v in cluster:
    shutil.rmtree(v.data)
    (v.folder / "aside").rename(v.data)
    if "--control" in sys.argv:  # a copy must pass for the folder itself
        v.configure(runtime_dir=f"/dev/shm/rebooted-{v.name}")
        cluster.must("vouch", "--config", v.config, "--yes")
    v.start()
advice = lambda: " ".join(v.status().get("waiting") or "" for v in cluster)
need(wait(lambda: "which no voter holds" in advice(), 30), f"the old folders did not wait: {advice()}")
time.sleep(5)
vouch = cluster.weir("vouch", "--config", cluster[0].config, "--confirm-keys", "--confirm-members", "--yes", "--token-sha256", hashlib.sha256(cluster.token.encode()).hexdigest())
print(vouch.stdout, vouch.stderr)
need(vouch.returncode == 0 or "--drop-archived" in vouch.stderr, f"the vouch failed: {vouch.stderr}")
want(vouch.returncode != 0, "the archive held 108 acknowledged records and the voters 100, yet the vouch passed with no --drop-archived")
finish("the vouch was refused")
