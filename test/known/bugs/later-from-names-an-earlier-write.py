"""A gateway commits a higher ID and then a lower one, and the log trims both. A `later_from` from the second's position, about
that ID, must find nothing. With --control the higher one comes second, and must be found."""
from lab import *

control = "--control" in sys.argv
cluster = Cluster(1).found()
lower, higher = sorted([new_id(), new_id()])
for id in (lower, higher) if control else (higher, lower):
    need(cluster.write(id=id)["outcome"] == "committed", "a write did not commit")
cluster.must("retention", "--max-age", "4s", "--yes")
need(wait(lambda: cluster[0].call(f"/v1/lookup?gateway=shop&id={higher}")[0] == 410, 60, 0.2), "the log forgot nothing")
need(wait(lambda: cluster[0].call(f"/v1/lookup?gateway=shop&id={lower}")[0] == 410, 60, 0.2), "the log forgot only one ID")

signature = cluster.secret.sign(b"weir-lookup-v1\0" + cluster.log_id.bytes + b"\x04shop" + lower.bytes + (2).to_bytes(8, "big"))
code, answer = cluster[0].call("/v1/lookup/own", {"gateway": "shop", "id": str(lower), "later_from": 2, "signature": base64.b64encode(signature).decode()})
need(code in (200, 404), f"the search got {code} {answer}")
figure = f"the higher ID committed at position {2 if control else 1}, and a search from position 2 got {code} {answer}"
want((code == 200) == control, figure)
finish(figure)
