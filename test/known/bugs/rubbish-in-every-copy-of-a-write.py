"""After a power cut, nothing but rubbish is left of both copies of the last acknowledged write. The cluster must stop, and not go on without it.
With --control only one does. The two folders are on ext4 in loop files, and the cut keeps what had reached those."""
from lab import *

cluster = Cluster(3)
hurt, holder, lagging = cluster
for v in hurt, holder:
    disk = ROOT / v.name
    disk.mkdir()
    tool("truncate", "-s", "2G", f"{disk}.img")
    tool("mkfs.ext4", "-q", f"{disk}.img")
    tool("mount", "-o", "loop", f"{disk}.img", disk)
    mounts.append(disk)
    v.data = disk / "data"
    v.configure(data=str(v.data))
cluster.found()
need(cluster.whole(), "the cluster did not come up")
cluster.fill(5)
epoch = hurt.call("/v1/info")[1]["epoch"]
cluster.leader() is holder or cluster.must("leader", "move", holder.name)
time.sleep(3)
lagging.process.send_signal(signal.SIGSTOP)
payload = os.urandom(200)
segment = lambda v: max(v.data.glob("log-segment-*"))
starts = {v.name: segment(v).stat().st_size for v in (hurt, holder)}
paid = cluster.write(payload, among=[holder])
for v in cluster:
    v.process.kill()
for v in cluster:
    v.process.wait()
need(paid["outcome"] == "committed", "the write did not commit")
for v in hurt, holder:
    disk = v.data.parent
    tool("cp", "--sparse=always", f"{disk}.img", f"{disk}.after")
    tool("umount", disk)
    tool("mount", "-o", "loop", f"{disk}.after", disk)
for v in [hurt] if "--control" in sys.argv else [hurt, holder]:
    with open(segment(v), "r+b") as file:
        append = file.read()[starts[v.name]:]
        need(payload in append, f"the acknowledged record is not on the disk of {v.name}")
        file.seek(starts[v.name])
        file.write(os.urandom(len(append)))
for v in cluster:
    v.start()
other = cluster.write(b"other", seconds=12)
print("the next write is", other["outcome"], other.get("position") or other.get("reason"))
other["outcome"] == "committed" and cluster.whole(15)
for v in cluster:
    print("".join(f"{v.name}: {line[:230]}\n" for line in v.log.read_text().splitlines() if "WARN" in line and ("damaged" in line or "retiring" in line)), end="")
codes = [v.call(f"/v1/lookup?gateway=shop&id={paid['id']}")[0] for v in cluster]
want(404 not in codes or hurt.call("/v1/info")[1].get("epoch") != epoch,
     f"the write acknowledged at position {paid['position']} is gone from {codes.count(404)} of 3 validators, "
     f"another was acknowledged at position {other.get('position')}, and the epoch is still {epoch}")
finish(f"no validator denies the write; its lookups got {codes}")
