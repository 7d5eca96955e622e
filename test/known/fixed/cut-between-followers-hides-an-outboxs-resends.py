"""A transfer waits at an outbox that is cut off, and is cancelled with 200 at the other, after 6,000 other cancellations. An earlier backup is restored,
and a rush follows. Each outbox talks to another follower, as in two regions, and the link between those two is cut. Both still reach the leader,
and both outboxes check in all the time. The cancelled transfer must not be paid.

With --control no link is cut."""
from lab import *

COUNT, flags = 6000, ["--check-every", "4s"]
cluster = Cluster(3, lab={}).found()
names = [f"g{i}" for i in range(16)]
for name in names:
    cluster.must("gateway", "keygen", name, "--out", ROOT / f"{name}.key")
    cluster.must("gateway", "add", name, "--key", ROOT / f"{name}.key")
near = [[cluster[0]], [cluster[0]]]
lines = [Proxy(one) for one in near]
first, second = (Outbox(cluster, "--endpoint", line.url, *flags, name=name) for line, name in zip(lines, ("first", "second")))
for outbox in first, second:
    need(outbox.start() and outbox.put(f"hello-{outbox.port}", query="?wait=10s")[0] == 200, f"an outbox does not work: {outbox.last_words()}")
cluster.must("backup", ROOT / "backup")
down = lambda path, body: (502, {}, b"bad gateway")
lines[0].before = down
need(first.put("sale-1", b"pay 12.50")[0] == 202, "the first outbox did not take the transfer")
with ThreadPoolExecutor(16) as pool:
    list(pool.map(lambda i: second.call("DELETE", f"/v1/outbox/other-{i}?wait=0s"), range(COUNT)))
need(wait(lambda: second.cancel("sale-1")[1].get("state") == "cancelled", 15), "the transfer was not cancelled")

lines[1].before = down
for v in cluster:
    v.stop()
    v.configure(lab={"sync": "10ms", "mib_per_s": 0.3})
restore(cluster, ROOT / "backup")
leader = cluster.leader()
a, b = (v for v in cluster if v is not leader)
near[0][0], near[1][0] = a, b
if "--control" not in sys.argv:
    a.faults(mute=[b.name], sync_micros=10_000, mib_per_s=0.3)
    b.faults(mute=[a.name], sync_micros=10_000, mib_per_s=0.3)
noise = ROOT / "noise.txt"
noise.write_text("".join(base64.b64encode(os.urandom(300)).decode() + "\n" for _ in range(20000)))
for name in names:
    spawn(WEIR, "write", "--new-job", "--key", ROOT / f"{name}.key", "--file", noise, env=cluster.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(2)
for line in lines:
    line.before = lambda path, body: None
need(wait(lambda: first.get("sale-1").get("state") in ("committed", "cancelled"), 240, 0.5), "the first outbox did not settle")
status = second.status()
need(status["epoch"] == cluster.epoch, "the second outbox did not notice the restore")
want(first.get("sale-1")["state"] == "cancelled", f"a transfer that was answered `cancelled` is paid, while the other outbox has {status['cancelling']} of {COUNT + 1} voids left, at a pace of {status['pace']:.0f}")
finish("the transfer stayed cancelled")
