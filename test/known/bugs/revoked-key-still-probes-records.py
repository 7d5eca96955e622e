"""A revoked key must open nothing. Its holder knows one ID, and guesses the amount of that write by sending retries.
With --control it guesses at an ID that is not in the log."""
from lab import *
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

cluster = Cluster(3).found()
v, leaked, new = cluster[1], cluster.secret, Ed25519PrivateKey.generate()
rotation = {"rotate_gateway": {"name": "shop", "public_key": base64.b64encode(public_bytes(new)).decode()}}
ticket = wait(lambda: v.call("/v1/admin", rotation)[1].get("ticket"), 10)
need(v.call(f"/v1/admin?ticket={ticket}", rotation)[0] == 200, "the rotation failed")

# The gateway writes with its new key, after the old one has been retired.
cluster.secret, id, amount = new, new_id(), random.randrange(300)
write = cluster.sign(id, b"pay %d" % amount) | {"key_version": 2}
need(wait(lambda: v.call("/v1/write", write)[0] == 200, 10), "the new key does not sign")

cluster.secret, id = leaked, new_id() if "--control" in sys.argv else id
for guess in range(300):
    answer = v.call("/v1/write", cluster.sign(id, b"pay %d" % guess))[1]
    insist(answer.get("outcome") != "committed", f"a retired key learnt that a write made after its retirement is `pay {guess}` at position {answer.get('position')}; other guesses got 409 conflict")
finish("300 guesses with a retired key learnt nothing")
