"""A gateway's key has leaked and is retired. In a rush, its holder keeps sending writes signed with it. The gateway itself is light and
signs with its new key, so its writes must still get in. With --control the same flood is signed with a key that was never registered."""
import collections
from lab import *
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

SECONDS, HEAVY = 15, 4
cluster = Cluster(3, lab={"sync": "2ms", "mib_per_s": 0.5}).found()
v, text = cluster[1], lambda data: base64.b64encode(data).decode()


def command(body):
    ticket = wait(lambda: v.call("/v1/admin", body)[1].get("ticket"), 10)
    need(v.call(f"/v1/admin?ticket={ticket}", body)[0] == 200, f"{list(body)[0]} failed")


def sign(name, key, size, version=1):
    id, payload = new_id(), os.urandom(size)
    signature = key.sign(b"weir-write-v1\0" + cluster.log_id.bytes + bytes([len(name)]) + name.encode() + id.bytes + payload)
    return {"gateway": name, "id": str(id), "payload": text(payload), "signature": text(signature), "key_version": version}


public = lambda key: text(public_bytes(key))
heavy = {f"heavy-{i}": Ed25519PrivateKey.generate() for i in range(HEAVY)}
leaked, new = cluster.secret, Ed25519PrivateKey.generate()
command({"add_gateways": [{"name": name, "public_key": public(key)} for name, key in heavy.items()]})
command({"rotate_gateway": {"name": "shop", "public_key": public(new)}})
need(v.call("/v1/write", sign("shop", leaked, 16))[1].get("reason") == "retired_key", "the old key is not retired")
thief = Ed25519PrivateKey.generate() if "--control" in sys.argv else leaked
outcomes, going = collections.defaultdict(collections.Counter), True


def send(who, make, pause):
    while going:
        for result in v.call("/v1/writes", {"writes": make()})[1].get("results", []):
            outcomes[who][result.get("reason", "committed")] += 1
        time.sleep(pause)


senders = [("heavy", lambda name=name, key=key: [sign(name, key, 2000) for _ in range(4)], 0.02) for name, key in heavy.items() for _ in range(4)]
senders += [("thief", lambda: [sign("shop", thief, 2000) for _ in range(4)], 0.02)] * 6
senders += [("shop", lambda: [sign("shop", new, 200, 2)], 0.1)]
for sender in senders:
    threading.Thread(target=send, args=sender, daemon=True).start()
time.sleep(8)  # until the rush is steady
outcomes.clear()
time.sleep(SECONDS)
going, shop = False, dict(outcomes["shop"])
print({who: dict(counts) for who, counts in outcomes.items()})
need(outcomes["heavy"]["over_share"] > 0, "there was no rush")
part = shop.get("committed", 0) / max(sum(shop.values()), 1)
figures = f"the light gateway got {part:.0%} of its writes in at the first try, {shop}, while a flood under its name got {dict(outcomes['thief'])}"
want(part >= 0.85, figures)
finish(figures)
