"""While the replacement of a dead validator catches up, a sound archive counts as holding nothing, and nothing is trimmed.

With --control the dead validator is one of the two that first found the archive. No command shows which those are, so
the script decides it by pausing v3 while the archive is set.
"""
from lab import *

LAB = {"segment_bytes": 1 << 20}
cluster = Cluster(3, lab=LAB).found()
cluster.must("leader", "move", "v1")
(ROOT / "vault").mkdir()
vault, at_v1 = f"file://{ROOT}/vault", ["--endpoint", cluster[0].url]
cluster[2].process.send_signal(signal.SIGSTOP)
cluster.must("archive", "set", vault, "--no-encryption", *at_v1)
cluster[2].process.send_signal(signal.SIGCONT)
need(cluster.whole(), "v3 did not catch up")
cluster.must("retention", "--max-bytes", "20MiB")
cluster.fill(300, 100 << 10)
need(wait(lambda: cluster[0].status()["first_position"] > 1, 30), "the retention trimmed nothing")

dead = cluster.pop(1 if "--control" in sys.argv else 2)
dead.stop()
load = Load(cluster, list(cluster), size=100 << 10, pause=0.7)
# The runbook: "Add a validator under a new name, wait until it votes, and remove the old one."
# The slow disk stands for a log of real size, which the manual expects to take hours.
new = Validator(cluster, "v4", next(ports))
cluster.must("init", "--dir", cluster.folder, "--add", f"v4=127.0.0.1:{new.port}")
new.configure(lab=LAB | {"sync": "2ms", "mib_per_s": 0.45})
new.start()
cluster.must("validator", "add", "v4", f"127.0.0.1:{new.port + 2}")
time.sleep(3)
before = cluster[0].status()["first_position"]
waited = cluster.weir("archive", "status", "--wait", "40s")
time.sleep(0 if waited.returncode else 20)
status = cluster[0].status()
trim = cluster.weir("trim", "--through", status["first_position"] + 10, "--yes")
held = json.loads(cluster.must("verify", vault, "--json"))["last_position"]
print(cluster.weir("status").stdout, waited.stdout, waited.stderr, trim.stdout, trim.stderr)
caught_up = any(p["name"] == "v4" and p["voter"] for p in cluster.leader().status()["validators"])
load.stop()
want(waited.returncode == 0, f"the archive is sound through position {held}, but `weir archive status --wait 40s` fails, and says "
     f"position {status['archive']['position']}, {status['archive']['lag_seconds']:.0f} s behind, with no problem")
want(status["first_position"] > before, "the retention trimmed nothing meanwhile")
want(trim.returncode == 0, f"a trim gets: {trim.stderr}")
need_luck(not caught_up, "v4 caught up too soon")
finish("the archive and the retention went on while v4 caught up")
