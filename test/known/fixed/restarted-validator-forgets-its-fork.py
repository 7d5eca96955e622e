"""A vouch gives up a write that only v2 still holds. v2 returns, learns that its log has forked, and refuses reads. It is then restarted while the others
are out of reach. It must go on refusing, and not serve the record that it knew to be given up.

With --control it is not restarted."""
from lab import *

c = Cluster(3)
for v in c:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
v1, v2, v3 = c.found()
need(c.whole(), "the cluster did not become whole")
c.fill(5)
v3.stop(signal.SIGTERM), v1.stop(signal.SIGTERM)
snapshot = Snapshot(v1.data)
v1.start()
for payload in b"given up", b"and another":
    need(c.write(payload, among=[v1, v2])["outcome"] == "committed", "no write committed")
time.sleep(2)
v2.stop(signal.SIGTERM), v1.stop()
shutil.rmtree("/dev/shm/v1")
snapshot.roll_back()
v1.start(), v3.start()
vouch = "vouch", "--config", v1.config, "--without", "v2", "--confirm-members", "--confirm-keys", "--yes", "--token-sha256", hashlib.sha256(c.token.encode()).hexdigest()
need(wait(lambda: "v2" in v1.status().get("waiting", "") and c.weir(*vouch).returncode == 0, 30, 1), "the vouch failed")
v2.start()
read = lambda: v2.call("/v1/records?from=6&min_position=6")
need(wait(lambda: "FORKED" in c.weir("status").stdout, 30, 0.5) and read()[0] != 200, "v2 did not meet the fork")

v1.stop(), v3.stop()
if "--control" not in sys.argv:
    v2.stop(signal.SIGTERM)
    v2.start()
served = wait(lambda: read()[1].get("records"), 10, 0.5)
want(not served, f"after its restart v2 serves {served and base64.b64decode(served[0]['payload'])} at position 6")
finish(f"v2 answers {read()}")
