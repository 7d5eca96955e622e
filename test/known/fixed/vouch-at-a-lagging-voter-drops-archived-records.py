"""v3 is down while the archive is set. Ten writes commit, and `weir archive status --wait` confirms them. v2 is then lost, and v1 boots on a snapshot
that names the archive and holds five. `weir vouch --without v2` is run on v3's host. It must refuse, or the writes must survive.

With --control it is run on v1's host. With --moved v3 knew an earlier archive, and missed the move to a new one."""
from lab import *

c = Cluster(3)
for v in c:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
v1, v2, v3 = c.found()
need(c.whole(), "the cluster did not become whole")


def archive_to(name):
    (ROOT / name).mkdir()
    c.must("archive", "set", f"file://{ROOT}/{name}", "--no-encryption", "--replace")
    c.must("archive", "status", "--wait", "1m")


c.fill(1)
"--moved" in sys.argv and archive_to("first")
v3.stop(signal.SIGTERM)
c.fill(4)
archive_to("vault")
v1.stop(signal.SIGTERM)
snapshot = Snapshot(v1.data)
v1.start()
c.fill(5)
c.must("archive", "status", "--wait", "1m")

v1.stop(), v2.stop()
shutil.rmtree("/dev/shm/v1")
snapshot.roll_back()
v1.start(), v3.start()
at = v1 if "--control" in sys.argv else v3
need(wait(lambda: "--without v2`" in at.status().get("waiting", ""), 30), "the status did not ask for a vouch")
print(at.status()["waiting"])
time.sleep(2)
vouch = c.weir("vouch", "--config", at.config, "--without", "v2", "--confirm-members", "--confirm-keys", "--yes", "--token-sha256", hashlib.sha256(c.token.encode()).hexdigest())
print(said := vouch.stdout + vouch.stderr)
if vouch.returncode != 0:
    need("archive" in said, f"the vouch failed: {said}")
    finish("the vouch was refused")
after = c.weir("archive", "status", "--wait", "30s")
held = len(records(c, "--from", 1))
want(held == 10, f"the vouch exited with 0 without --drop-archived, and the log now serves {held} of 10 archived records")
finish("the vouch lost nothing")
