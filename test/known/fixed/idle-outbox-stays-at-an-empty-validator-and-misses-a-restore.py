"""A cluster of three is lost, and restored. v3 is started with an empty folder, as the manual says, but its links to the others are cut, so they go on
with `join_epoch`. An idle outbox has all three in its profile. It has paid one transfer with 200, and cancelled one that waits at the gateway's other outbox.
It must notice the restore within --check-every, and send both again. That flag is short only so that the script need not wait.

With --control v3 is not started."""
from lab import *

cluster = Cluster(3, lab={"outbox_turn": "4s"}).found()
line = Proxy(cluster[:2])
idle, other = Outbox(cluster, "--check-every", "3s", name="idle"), Outbox(cluster, "--check-every", "3s", "--endpoint", line.url, name="other")
for box in idle, other:
    need(box.start() and box.put(f"hello-{box.port}", query="?wait=9s")[0] == 200, f"an outbox does not work: {box.last_words()}")
cluster.must("backup", ROOT / "backup")
need(idle.put("sale-1", b"pay 12.50", "?wait=9s")[0] == 200, "the sale was not paid")
line.before = lambda path, body: (502, {}, b"bad gateway")
need(other.put("sale-2", b"pay 99.00")[0] == 202 and wait(lambda: idle.cancel("sale-2")[0] == 200, 15), "the second sale was not cancelled")

for v in cluster:
    v.stop()
    shutil.rmtree(v.data)
    v.data.with_suffix(".journal").unlink(missing_ok=True)
line.before = lambda path, body: None
v1, v2, v3 = cluster
(ROOT / "cut.nft").write_text(f"""table ip cut {{ chain out {{ type filter hook output priority 0
    tcp dport {v3.port + 2} drop
    meta skgid 4242 tcp dport {{ {v1.port + 2}, {v2.port + 2} }} drop
    }}
}}""")
subprocess.run(["nft", "-f", ROOT / "cut.nft"], check=True)
"--control" in sys.argv or v3.start("setpriv", "--regid", 4242, "--keep-groups")
time.sleep(10)
cluster.must("restore", ROOT / "backup", "--config", v1.config, "--confirm-keys", "--confirm-members", "--token-sha256", hashlib.sha256(cluster.token.encode()).hexdigest())
v1.start()
cluster.epoch = wait(lambda: v1.call("/v1/info")[1].get("epoch"), 20)
v2.configure(join_epoch=cluster.epoch)
v2.start()
need(wait(lambda: v1.ready() and v2.ready(), 60), "the restored cluster did not come up")
need(wait(lambda: (s := other.status())["epoch"] == cluster.epoch and s["waiting"] == 0, 60), "the other outbox did not settle")
noticed = wait(lambda: (s := idle.status())["epoch"] == cluster.epoch and s["waiting"] + s["cancelling"] == 0, 45)
log = times_in_log(cluster)
want(noticed, f"after 15 times its --check-every the idle outbox is still in epoch {idle.status()['epoch']}, with the problems {idle.status()['problems']}")
want(log["pay 12.50"] == 1, f"sale-1 got 200 and reads {idle.get('sale-1').get('state')}, but is not in the log")
want(log["pay 99.00"] == 0, f"sale-2 got 200 and reads {idle.get('sale-2').get('state')}, but is paid")
finish("the idle outbox sent its payment and its void again")
