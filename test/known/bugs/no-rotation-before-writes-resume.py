"""What `weir restore` says to repeat, "any later change of a gateway's keys", can be repeated before writes resume.

A leaked key is replaced with `weir gateway rotate` after the last backup, and three validators are restored. The operator repeats the command
while only the first runs, and again once the others do. With --control the gateway is revoked first."""
from lab import *

cluster = Cluster(3).found()
cluster.must("backup", ROOT / "backup")
cluster.must("gateway", "keygen", "shop", "--out", ROOT / "next.key")
rotate = ["gateway", "rotate", "shop", "--key", ROOT / "next.key"]
cluster.must(*rotate)
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)
cluster.must("restore", ROOT / "backup", "--config", cluster[0].config)
cluster[0].start()
need(wait(lambda: cluster[0].status().get("phase") == "leader", 20), "the restored validator does not lead")
"--control" in sys.argv and cluster.must("gateway", "revoke", "shop")
alone = cluster.weir(*rotate, "--timeout", "2s")
for v in cluster[1:]:
    v.start()
need(cluster.whole(), "the restored cluster did not come up")
answer = cluster.write()
alone.returncode == 0 or cluster.must(*rotate)
want(answer["outcome"] != "committed", f"the lone validator refused the rotation with exit {alone.returncode}, and the leaked key committed once writes resumed")
finish(f"the leaked key got {answer.get('reason')}")
