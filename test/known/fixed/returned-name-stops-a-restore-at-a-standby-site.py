"""A standby site is laid out ahead of time, with the same names. In production v1 is later removed, and added again with a renewed certificate.
Production is then lost, and its backup is restored at the standby site, whose certificates were never removed. It must take writes.

With --control the standby site is laid out after v1's return. --old runs 0.5.0."""
import cluster as library
from lab import *

if "--old" in sys.argv:
    library.WEIR = WEIR_0_5_0
c = Cluster(3).found()
need(c.whole(), "the cluster did not become whole")
standby = None if "--control" in sys.argv else Cluster(3, name="standby")
v1 = c[0]
c.must("validator", "remove", "v1", "--yes")
need(c.whole(count=2), "v1 was not removed")
v1.stop()
shutil.rmtree(v1.data)
time.sleep(2)
c.must("certs", "renew", "v1", "--dir", c.folder)
v1.start()
c.must("validator", "add", "v1", f"127.0.0.1:{v1.port + 2}")
need(c.whole(), "v1 did not come back")
c.fill(5)
c.must("backup", ROOT / "backup")
for v in c:
    v.stop()

standby = standby or Cluster(3, name="standby")
standby.secret, standby.log_id = c.secret, c.log_id
for v in standby:
    v.configure(runtime_dir=f"/dev/shm/standby-{v.name}")
standby.must("restore", ROOT / "backup", "--config", standby[0].config, "--new-addresses", "--gone", "v1,v2,v3", "--confirm-keys", "--confirm-members",
             "--token-sha256", hashlib.sha256(standby.token.encode()).hexdigest())
for v in standby:
    v.start()
standby.epoch = wait(lambda: standby[0].status().get("epoch"), 20)
need(standby.epoch, "the restored validator did not start")
answer = standby.write(seconds=30)
for v in standby:
    print(v.name, (s := v.status()).get("waiting"), [(p["name"], p.get("why")) for p in s.get("validators") or []])
want(answer["outcome"] == "committed", f"the restored cluster has taken no write in 30 s; v1 says: {standby[0].status().get('waiting')}")
if misses:
    standby.must("certs", "renew", "v1", "--dir", standby.folder)
    print("after `weir certs renew`:", standby.write(seconds=10)["outcome"])
    standby[0].stop(signal.SIGTERM), standby[0].start()
    print("after a restart too:", standby.write(seconds=10)["outcome"])
finish("the restored cluster takes writes")
