"""A retired or revoked key "opens nothing, at any validator, once the command is acknowledged" (security: Writes).

A gateway's key is rotated, and it writes under the new one. The old key then signs writes under that same ID.
With --control, it signs under an ID that has not been used."""
from lab import *

cluster = Cluster(3).found()  # cluster.write goes on signing with the first key
cluster.must("gateway", "revoke", "shop")
cluster.must("gateway", "keygen", "shop", "--out", ROOT / "next.key")
cluster.must("gateway", "rotate", "shop", "--key", ROOT / "next.key")
id = uuid.uuid4()
cluster.must("write", "--key", ROOT / "next.key", "--id", id, "pay 12.50")

asked = uuid.uuid4() if "--control" in sys.argv else id
for payload in b"pay 99.00", b"pay 12.50":
    answer = cluster.write(payload, asked)
    want(answer.get("reason") == "retired_key",
         f"the revoked key sent {payload.decode()!r} and was answered {answer.get('reason') or answer['outcome']} at position {answer.get('position')}")
finish("the revoked key is answered retired_key")
