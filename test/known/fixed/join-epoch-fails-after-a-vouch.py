"""After `weir vouch` has begun an epoch, an empty validator whose join_epoch names that epoch must join it.
--control: it has no join_epoch."""
from lab import *

c = Cluster(3)
for v in c:
    v.runtime = pathlib.Path("/dev/shm") / v.name
    v.configure(runtime_dir=str(v.runtime))
c.found()
need(c.whole(), "the cluster did not become whole")
c.fill(5)
for v in c:
    v.stop()
    shutil.rmtree(v.runtime)
for v in c[:2]:
    v.start()
need(wait(lambda: all("missing: v3" in v.status().get("waiting", "") for v in c[:2]), 20), "the two do not wait for the third")
c.must("vouch", "--config", c[0].config, "--without", "v3", "--members", "v1,v2,v3", "--confirm-keys", "--yes",
       "--token-sha256", hashlib.sha256(c.token.encode()).hexdigest())
epoch = c[0].call("/v1/info")[1]["epoch"]
need(epoch != 1, "the vouch began no epoch")

shutil.rmtree(c[2].data)
if "--control" not in sys.argv:
    c[2].configure(join_epoch=epoch)
c[2].start()
want(c.whole(20), f"v3 has not joined epoch {epoch} in 20 s, and says: {c[2].status().get('waiting')}")
finish("v3 joined")
