"""With 35,000 gateways that have each written once, an urgent gateway's short flood leaves ordinary gateways sending nothing to an idle cluster for up to a minute.

In the control the 35,000 are registered, but have never written.
"""
from lab import *

cluster = Cluster(3, lab={"sync": "4ms", "mib_per_s": 2}).found()
names = ["instant"] + [f"shop-{i}" for i in range(24)]
for name in names:
    cluster.must("gateway", "keygen", name, "--out", ROOT / f"{name}.key")
    cluster.must("gateway", "add", name, "--key", ROOT / f"{name}.key")
cluster.must("gateway", "weight", "instant", 1000000)
many = [f"quiet-{i}" for i in range(35000)]
key = base64.b64encode(public_bytes(cluster.secret)).decode()
for at in range(0, len(many), 5000):
    command, path = {"add_gateways": [{"name": name, "public_key": key} for name in many[at:at + 5000]]}, "/v1/admin"
    while (answer := cluster[0].call(path, command))[0] != 200:
        path = "/v1/admin?ticket=" + answer[1]["ticket"] if answer[0] == 428 else path


def signed(name):
    id = new_id()
    signature = cluster.secret.sign(b"weir-write-v1\0" + cluster.log_id.bytes + bytes([len(name)]) + name.encode() + id.bytes + b"x")
    return {"gateway": name, "id": str(id), "payload": "eA==", "signature": base64.b64encode(signature).decode()}


for at in range(0, 0 if "--control" in sys.argv else len(many), 500):
    writes = [signed(name) for name in many[at:at + 500]]
    while writes:
        results = cluster[0].call("/v1/writes", {"writes": writes})[1].get("results") or [{}] * len(writes)
        writes = [w for w, r in zip(writes, results) if r.get("outcome") != "committed"]
time.sleep(5)


def write(name, lines):
    (ROOT / name).write_text("".join(base64.b64encode(os.urandom(750)).decode() + "\n" for _ in range(lines)))
    return lambda: spawn(WEIR, "write", "--new-job", "--wait", "5m", env=cluster.env | {"WEIR_KEY": str(ROOT / f"{name}.key")}, stdin=open(ROOT / name), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


# The flood takes 12 to 20 s, and the shops' lines together about 5 s.
start_flood, start_shops = write("instant", 26000), [write(name, 400) for name in names[1:]]
shops = [start() for start in start_shops]
time.sleep(0.5)
flood, began = start_flood(), time.monotonic()
need(flood.wait(60) == 0, "the flood failed")
ended, leader, idle = time.monotonic(), cluster.leader(), 0
while any(shop.poll() is None for shop in shops) and time.monotonic() < ended + 60:
    time.sleep(1)
    flow = leader.status()["flow"]
    idle += flow["commits_per_s"] < 100 and not flow["fair_bytes_per_s"]
need(all(shop.poll() in (None, 0) for shop in shops), "a shop's job failed")
figure = (f"{time.monotonic() - ended:.0f} s after a flood of {ended - began:.0f} s, {sum(shop.poll() is None for shop in shops)} of 24 ordinary jobs were unfinished, "
          f"and the cluster had been idle, with no fair rate, for {idle} s of that")
want(idle < 15, figure)
finish(figure)
