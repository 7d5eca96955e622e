"""Once a validator has been replaced by the runbook, a restore by the manual never takes writes, though every member runs.

With --control no validator was ever replaced. With --recover a forced recovery takes the restore's place.
"""
from lab import *

cluster = Cluster(3).found()
cluster.fill(5)
if "--control" not in sys.argv:  # "Replace a host at a new address"
    old, new = cluster[0], Validator(cluster, "v4", next(ports))
    cluster.must("init", "--dir", cluster.folder, "--add", f"v4=127.0.0.1:{new.port}")
    new.start()
    cluster.must("validator", "add", "v4", f"127.0.0.1:{new.port + 2}")
    cluster.append(new)
    need(cluster.whole(), "v4 did not join")
    cluster.must("validator", "remove", old.name)
    cluster.remove(old)
    need(cluster.whole(), "v1 did not leave")
    old.stop(signal.SIGTERM)
cluster.fill(5)
cluster.must("backup", ROOT / "backup")

recover = "--recover" in sys.argv
for v in cluster:
    v.stop(signal.SIGTERM)
for v in cluster[recover:]:
    shutil.rmtree(v.data)
print(cluster.must(*(["recover", "--yes"] if recover else ["restore", ROOT / "backup"]), "--config", cluster[0].config, "--confirm-keys",
                   "--members", ",".join(v.name for v in cluster), "--token-sha256", hashlib.sha256(cluster.token.encode()).hexdigest()))
for v in cluster:
    v.start()
cluster.whole(45)
need(all(v.alive() for v in cluster), "a validator exited")
cluster.epoch = cluster[0].call("/v1/info")[1]["epoch"]
answer, status = cluster.write(seconds=5), cluster.weir("status").stdout
print(status)
want(answer["outcome"] == "committed", f"every member has run for 50 s, and a write gets {answer.get('reason')}; the status "
     f"{'names' if 'join_epoch' in status else 'does not name'} join_epoch, and says: {status.splitlines()[0]}")
finish("the restored cluster takes writes")
