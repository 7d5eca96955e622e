"""A sole voter runs on another host and takes a write, while its volume stays mounted on the first. It then starts there on the folder as it was
at the move. It must not give that position again. With --control the former host has been rebooted."""
from lab import *

c = Cluster(1)
v = c[0]
v.configure(runtime_dir="/dev/shm/first")
c.found().fill(5)
v.stop(signal.SIGTERM)
snapshot = Snapshot(v.data)
v.configure(runtime_dir="/dev/shm/second")
v.start()
vouch = "vouch", "--config", v.config, "--confirm-members", "--confirm-keys", "--yes", "--token-sha256", hashlib.sha256(c.token.encode()).hexdigest()
need(wait(lambda: v.status().get("awaited") and c.weir(*vouch).returncode == 0, 90, 1), "the vouch failed")
c.epoch = v.call("/v1/info")[1]["epoch"]
paid = c.write(b"paid")
need(paid["outcome"] == "committed", "no write committed on the second host")

v.stop()
snapshot.roll_back()
v.configure(runtime_dir="/dev/shm/rebooted" if "--control" in sys.argv else "/dev/shm/first")
v.start()
c.epoch = 1
later = c.write(b"paid later", seconds=10)
want(later.get("position") != paid["position"], f"with no operator's word, it went back to epoch 1 and gave position {paid['position']} again")
finish(f"the later write was {later['outcome']}")
