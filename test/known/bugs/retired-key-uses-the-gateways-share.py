"""A retired key opens nothing. A light gateway gets its writes in during a rush.

The key of the gateway `shop` is rotated. A runaway process that still has the old key goes on sending during a rush,
while the gateway itself makes a few small writes with the new one.
--control: the runaway sends the same writes under the new key version, so that their signatures are wrong."""
from lab import *

control = "--control" in sys.argv
import collections

cluster = Cluster(3, lab={"sync": "2ms", "mib_per_s": 1}).found()


def new_key(name, command):
    file = ROOT / f"{name}.{command}.key"
    cluster.must("gateway", "keygen", name, "--out", file)
    cluster.must("gateway", command, name, "--key", file)
    return load_pem_private_key(file.read_bytes()[file.read_bytes().index(b"-----"):], None)


def sign(name, key, version, size):
    id, payload = new_id(), os.urandom(size)
    signature = key.sign(b"weir-write-v1\0" + cluster.log_id.bytes + bytes([len(name)]) + name.encode() + id.bytes + payload)
    return {"gateway": name, "id": str(id), "key_version": version, "payload": base64.b64encode(payload).decode(), "signature": base64.b64encode(signature).decode()}


old, new, going, seen = cluster.secret, new_key("shop", "rotate"), True, collections.Counter()


def rush(name, key):
    while going:
        random.choice(cluster).call("/v1/writes", {"writes": [sign(name, key, 1, 4000) for _ in range(10)]})
        time.sleep(0.02)


def runaway(v):
    body = {"writes": [sign("shop", old, 2 if control else 1, 300) for _ in range(100)]}
    while going:
        seen.update(result.get("reason") for result in v.call("/v1/writes", body)[1].get("results") or [])
        time.sleep(0.01)


heavy = [(name, new_key(name, "add")) for name in ("a", "b", "c", "d")]
for work, arguments in [(rush, gateway) for gateway in heavy * 2] + [(runaway, [v]) for v in cluster]:
    threading.Thread(target=work, args=arguments, daemon=True).start()
time.sleep(8)
own, end = collections.Counter(), time.monotonic() + 20
while time.monotonic() < end:
    answer = random.choice(cluster).call("/v1/write", sign("shop", new, 2, 200))[1]
    own[answer.get("reason") or answer.get("outcome")] += 1
    time.sleep(0.05)
going = False
print(cluster.weir("status").stdout.splitlines()[0], f"the runaway got {dict(seen)}", f"the gateway got {dict(own)}", sep="\n")
want(own["over_share"] <= 0.05 * own.total(),
     f"writes under the retired key used up the gateway's share: {own['over_share']} of its {own.total()} small writes under the new key were refused over_share")
finish(f"{own['committed']} of the gateway's {own.total()} writes went in at the first try")
