"""A leader stores a write that never commits, and the power fails. The others go on without it, by a vouch that loses nothing.
It returns while disks are slow. Its log has not forked, so no status may say that it has.

With --control it has no such write."""
from lab import *

c = Cluster(3, lab={})
for v in c:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
v1, v2, v3 = c.found()
need(c.whole(), "the cluster did not become whole")
c.fill(3)
need(wait(lambda: c.weir("leader", "move", "v2").returncode == 0 and c.leader() is v2, 30), "v2 did not take the lead")
need(c.write(among=[v2])["outcome"] == "committed" and c.whole(), "the cluster did not catch up")
for v in v1, v3:
    v.process.send_signal(signal.SIGSTOP)
for _ in range(0 if "--control" in sys.argv else 10):
    v2.send("/v1/write", c.sign(new_id(), b"never"))
    time.sleep(0.02)
time.sleep(1)
for v in c:
    v.stop()
    shutil.rmtree(f"/dev/shm/{v.name}")
v1.start(), v3.start()
vouch = "vouch", "--config", v1.config, "--without", "v2", "--confirm-members", "--confirm-keys", "--yes", "--token-sha256", hashlib.sha256(c.token.encode()).hexdigest()
need(wait(lambda: "v2" in v1.status().get("waiting", "") and c.weir(*vouch).returncode == 0, 30, 1), "the vouch failed")

v3.faults(sync_micros=2_000_000)  # so that nothing commits before v2 has taken the new epoch
v2.configure(lab={"sync": "300ms"})
v2.start()
said = {}
def back():
    said.update({v.name: names for v in c if (names := v.status().get("forked_from"))})
    return said or v2.ready()
came = wait(back, 60, 0.01)
want(not said, f"these say that they have forked: {said}")
need(came, "v2 did not become ready")
finish("v2 came back, and nobody called it forked")
