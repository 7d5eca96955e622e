"""A backup is restored on the same hosts, and then restored once more. This time v1 and v2 take writes, and v3 has not been started yet. Then v2's host reboots, so the cluster waits for v3.
v3 is started with an empty folder, as the runbook says. No disk is old and nothing is lost, so the cluster must go on by itself (C5, C6, C33).

With --control v3's host has rebooted too, so it has no marker from before the restore. With --once there is one restore. --old runs 0.5.0."""
import cluster as library
from lab import *

if "--old" in sys.argv:
    library.WEIR = WEIR_0_5_0
c = Cluster(3)
for v in c:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
v1, v2, v3 = c.found()
need(c.whole(), "the cluster did not become whole")
c.fill(5)
c.must("backup", ROOT / "backup")
if "--once" not in sys.argv:
    restore(c, ROOT / "backup")
    c.fill(1)
for v in c:
    v.stop(signal.SIGTERM)
    shutil.rmtree(v.data)
c.must("restore", ROOT / "backup", "--config", v1.config, "--confirm-keys", "--confirm-members", "--token-sha256", hashlib.sha256(c.token.encode()).hexdigest())
v1.start()
need(wait(lambda: v1.status().get("epoch"), 20), "v1 did not start")
c.epoch = v1.status()["epoch"]
for v in v2, v3:
    v.configure(join_epoch=c.epoch)
v2.start()
need(c.write(among=[v1, v2], seconds=30)["outcome"] == "committed", "the restored cluster took no write")
time.sleep(15)  # for a checkpoint

v2.stop()
shutil.rmtree("/dev/shm/v2")
v2.start()
need(wait(lambda: v1.status().get("awaited") == ["v3"], 20), f"the cluster did not wait for v3: {v1.status().get('waiting')}")
"--control" in sys.argv and shutil.rmtree("/dev/shm/v3")
v3.start()
began = time.monotonic()
answer = c.write(seconds=30)
want(answer["outcome"] == "committed", f"all three have run for 30 s, and nothing commits; the status says: {v1.status().get('waiting')}")
finish(f"a write committed {time.monotonic() - began:.1f} s after v3 started")
