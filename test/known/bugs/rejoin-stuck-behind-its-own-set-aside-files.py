"""One sector goes bad in an old log file of a validator whose log takes over half of its disk. It must mend itself.

With --control the damage is in a record, and not in the file's header. It needs the right to mount a tmpfs.
"""
from lab import *

cluster = Cluster(3)
victim = cluster[2]
victim.data.mkdir(exist_ok=True)
need(subprocess.call(["mount", "-t", "tmpfs", "-o", "size=900m,mode=700", "none", victim.data]) == 0, "no tmpfs could be mounted")
mounts.append(victim.data)
cluster.found()
while victim.status()["storage"]["log_bytes"] < 520 << 20:
    cluster.fill(10, 250_000)
need(cluster.whole(), "the cluster is not whole")
time.sleep(2)
free_before = victim.status()["storage"]["free_bytes"] >> 20

victim.stop(signal.SIGTERM)
with open(sorted(victim.data.glob("log-segment-*"))[1], "r+b") as file:
    file.seek(4096 * 100 if "--control" in sys.argv else 0)
    file.write(bytes(4096))
victim.start()
wait(victim.ready, 20)
if not cluster.whole(45):
    status = victim.status()
    aside = sum(path.stat().st_size for path in victim.data.glob("log-aside-*")) >> 20
    insist(False, f"after one bad sector, v3 is still {status['phase']} at position {status['last_position']} of {len(cluster.acked)}: "
         f"it had {free_before} MiB free, has filled that to {status['storage']['free_bytes'] >> 20} MiB, and keeps {aside} MiB of log-aside files")
for position in range(1, len(cluster.acked), 10):
    need(wait(lambda: victim.call(f"/v1/records?from={position}&limit=10")[0] == 200, 10), f"v3 does not give position {position}")
finish("v3 mended itself, and votes")
