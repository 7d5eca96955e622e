"""A restore that was given up before it took a write has already taken the archive over, so a restore from the archive loses what that holds.

With --control the first restore's validator is never started. With --recover the first attempt is a forced recovery of a lagging survivor.
"""
from lab import *

cluster = Cluster(3).found()
(ROOT / "vault").mkdir()
vault, first, recover = f"file://{ROOT}/vault", cluster[0], "--recover" in sys.argv
cluster.must("archive", "set", vault, "--no-encryption")
cluster.fill(10)
cluster.must("backup", ROOT / "nightly")
if recover:
    first.stop(signal.SIGTERM)
cluster.fill(90)
cluster.must("archive", "status", "--wait", "1m")

for v in cluster[recover:]:  # the disaster
    v.stop()
    shutil.rmtree(v.data)
cluster.must(*(["recover", "--yes"] if recover else ["restore", ROOT / "nightly"]), "--config", first.config, "--members", "v1,v2,v3")
if "--control" not in sys.argv:
    first.start()
    time.sleep(4)
    need(wait(lambda: first.call("/v1/info")[1].get("epoch_unconfirmed"), 20), "the first attempt's epoch is not unconfirmed")
    first.stop(signal.SIGTERM)

# The operator remembers that the archive holds more. No other validator has started, and no key was confirmed.
shutil.rmtree(first.data)
done = cluster.weir("restore", vault, "--config", first.config, "--members", "v1,v2,v3", "--confirm-keys",
                    "--token-sha256", hashlib.sha256(cluster.token.encode()).hexdigest())
print(done.stdout, done.stderr, cluster.must("archive", "list", vault))
if done.returncode and "--manifest" in done.stderr:
    finish("the restore asks which manifest is meant")
need(done.returncode == 0, f"the restore failed: {done.stderr}")
for v in cluster:
    v.start()
need(cluster.whole(), "the restored cluster did not come up")
kept = len(records(cluster))
want(kept == 100, f"`weir archive status --wait` had confirmed 100 acknowledged writes, and the restore from the archive exited with 0 and kept {kept}")
finish("the restore kept all 100 writes")
