"""A transfer waits at an outbox that is cut off, and is cancelled with 200 at the other, after 6,000 other cancellations. An earlier backup is restored,
and a rush follows. The voids go again at the gateway's pace, which takes longer than the first outbox waits. The cancelled transfer must not be paid.

With --control there is no rush. With --full the outboxes keep the default --check-every, and there are 30,000."""
from lab import *

COUNT, flags = (30000, []) if "--full" in sys.argv else (6000, ["--check-every", "4s"])
cluster = Cluster(3, lab={}).found()
names = [f"g{i}" for i in range(16)]
for name in names:
    cluster.must("gateway", "keygen", name, "--out", ROOT / f"{name}.key")
    cluster.must("gateway", "add", name, "--key", ROOT / f"{name}.key")
line = Proxy(cluster)
first, second = Outbox(cluster, "--endpoint", line.url, *flags, name="first"), Outbox(cluster, *flags, name="second")
for outbox in first, second:
    need(outbox.start() and outbox.put(f"hello-{outbox.port}", query="?wait=10s")[0] == 200, f"an outbox does not work: {outbox.last_words()}")
cluster.must("backup", ROOT / "backup")
line.before = lambda path, body: (502, {}, b"bad gateway")
need(first.put("sale-1", b"pay 12.50")[0] == 202, "the first outbox did not take the transfer")
with ThreadPoolExecutor(16) as pool:
    list(pool.map(lambda i: second.call("DELETE", f"/v1/outbox/other-{i}?wait=0s"), range(COUNT)))
need(wait(lambda: second.cancel("sale-1")[1].get("state") == "cancelled", 15), "the transfer was not cancelled")

for v in cluster:
    v.stop()
    v.configure(lab={"sync": "10ms", "mib_per_s": 0.3})
line.before = lambda path, body: None
restore(cluster, ROOT / "backup")
noise = ROOT / "noise.txt"
noise.write_text("".join(base64.b64encode(os.urandom(300)).decode() + "\n" for _ in range(20000)))
for name in [] if "--control" in sys.argv else names:
    spawn(WEIR, "write", "--new-job", "--key", ROOT / f"{name}.key", "--file", noise, env=cluster.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
need(wait(lambda: first.get("sale-1").get("state") in ("committed", "cancelled"), 480, 0.5), "the first outbox did not settle")
status = second.status()
need(status["epoch"] == cluster.epoch, "the second outbox did not notice the restore")
want(first.get("sale-1")["state"] == "cancelled", f"a transfer that was answered `cancelled` is paid, while the other outbox has {status['cancelling']} of {COUNT + 1} voids left, at a pace of {status['pace']:.0f}")
finish("the transfer stayed cancelled")
