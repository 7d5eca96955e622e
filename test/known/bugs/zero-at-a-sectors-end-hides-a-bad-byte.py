"""The last acknowledged append of v1 starts on a sector's last byte, and that byte, of a checksum, happens to be zero. After a
power cut one byte of its payload is wrong there, and v1 and v3 start before v2, which is intact. The write must not be erased.
With --control that byte is not zero. With --sparse, the payload has a sector with a single bit set instead, and that bit is lost."""
from lab import *

control, sparse = "--control" in sys.argv, "--sparse" in sys.argv
cluster = Cluster(3)
hurt, holder, lagging = cluster
volumes = [Volume(v.name, 1024) for v in (hurt, holder)]
for v, volume in zip(cluster, volumes):
    v.data = volume.path / "data"
    v.configure(data=str(v.data))
cluster.found()
need(cluster.whole(), "the cluster did not come up")
cluster.fill(5)
epoch = hurt.call("/v1/info")[1]["epoch"]
cluster.leader() is holder or cluster.must("leader", "move", holder.name)
time.sleep(2)
lagging.stop()
segment = lambda: max(hurt.data.glob("log-segment-*"))
size, overhead, until = lambda: segment().stat().st_size, 0, time.monotonic() + 120
while True:
    need(time.monotonic() < until, "no append fell on that place")
    start = size()
    if sparse:
        payload = os.urandom(40_000) + (bytes(511) + b"\1") * 3 + os.urandom(40_000)
    else:
        payload = os.urandom(200 + (511 - start - overhead - 200) % 512)
    paid = cluster.write(payload, among=[holder])
    overhead = size() - start - len(payload)
    if paid["outcome"] != "committed" or not (sparse or start % 512 == 511):
        continue
    with open(segment(), "rb") as file:
        file.seek(start)
        append = file.read()
    if payload in append and len(append) - append.find(payload) - len(payload) < 40 and (sparse or append[12] == 0xF8 and (append[0] == 0) != control):
        holder.process.send_signal(signal.SIGSTOP), hurt.process.send_signal(signal.SIGSTOP)
        if size() == start + len(append):
            break
        holder.process.send_signal(signal.SIGCONT), hurt.process.send_signal(signal.SIGCONT)
for v, volume in zip(cluster, volumes):
    volume.cut_power()
    v.stop()
    volume.boot()
with open(segment(), "r+b") as file:
    at = file.read().find(payload)
    need(at > 0, "the acknowledged record is not on the disk of v1")
    index = 40_000 + 1023 if sparse and not control else 100
    file.seek(at + index)
    file.write(bytes([payload[index] ^ (1 if sparse else 0xFF)]))
hurt.start(), lagging.start()
other = cluster.write(b"other", among=[hurt, lagging], seconds=10)
print("the next write is", other["outcome"], other.get("position") or other.get("reason"))
holder.start()
need(cluster.whole(30) or control, "the cluster did not come back")
codes = [v.call(f"/v1/lookup?gateway=shop&id={paid['id']}")[0] for v in cluster]
want(404 not in codes or hurt.call("/v1/info")[1].get("epoch") != epoch,
     f"the write acknowledged at position {paid['position']} is gone from {codes.count(404)} of 3 validators, "
     f"another was acknowledged at position {other.get('position')}, and the epoch is still {epoch}")
finish(f"no validator denies the write; its lookups got {codes}")
