"""For a trimmed write, `later_from` names a later ID and "the last position that this may have had". That must not lie before
the position at which the ID was acknowledged. Another gateway has written one random ID.
The index has small spans, in place of a million writes. With --control the log remembers trimmed IDs."""
from lab import *

cluster = Cluster(1, lab={"index_span": 64, "segment_bytes": 32768}).found()
v, asked, wrong = cluster[0], [], []
if "--control" in sys.argv:
    cluster.must("retention", "--remember-ids", "forever", "--yes")


def later(id):
    signature = cluster.secret.sign(b"weir-lookup-v1\0" + cluster.log_id.bytes + b"\x04shop" + id.bytes + (1).to_bytes(8, "big"))
    return v.call("/v1/lookup/own", {"gateway": "shop", "id": str(id), "later_from": 1, "signature": base64.b64encode(signature).decode()})[1]


cluster.fill(1)
first = uuid.UUID(next(iter(cluster.acked)))
cluster.must("gateway", "keygen", "other", "--out", key := ROOT / "other.key")
cluster.must("gateway", "add", "other", "--key", key)
secret = load_pem_private_key(key.read_bytes()[key.read_bytes().index(b"-----"):], None)
id = uuid.uuid4()
signature = secret.sign(b"weir-write-v1\0" + cluster.log_id.bytes + b"\x05other" + id.bytes + b"x")
other = {"gateway": "other", "id": str(id), "payload": "eA==", "signature": base64.b64encode(signature).decode()}
need(wait(lambda: v.call("/v1/write", other)[0] == 200, 10), "a second gateway could not write")
for _ in range(3):
    cluster.fill(700, 100)
    cluster.must("trim", "--through", len(cluster.acked) - 5, "--yes")
    for _ in range(30):
        time.sleep(0.1)
        if (answer := later(first)).get("trimmed"):
            asked.append(answer)
            if cluster.acked[answer["id"]] > answer["position"]:
                wrong.append(answer)
    if wrong:
        answer = wrong[0]
        insist(False, f"later_from says that {answer['id']} was at position {answer['position']} at the latest, but it was acknowledged at {cluster.acked[answer['id']]}")
need(asked, "no answer was of a trimmed write")
finish(f"none of {len(asked)} answers understated a position")
