"""A gateway whose clock is far ahead commits an ID that is dated 2200. A search for later IDs, by which an outbox finds an old copy, must name it.

With --control the ID is dated 2100.
"""
from lab import *

year = 2100 if "--control" in sys.argv else 2200
cluster = Cluster(1).found()
first = cluster.write()
ahead = uuid.UUID(int=(year - 1970) * 31_557_600_000 << 80 | new_id().int % 2**80)
need(first["outcome"] == cluster.write(id=ahead)["outcome"] == "committed", "the writes did not commit")
time.sleep(0.1)
now, start = new_id(), first["position"] + 1
signed = b"weir-lookup-v1\0" + cluster.log_id.bytes + b"\x04shop" + now.bytes + start.to_bytes(8, "big")
request = {"gateway": "shop", "id": str(now), "later_from": start, "signature": base64.b64encode(cluster.secret.sign(signed)).decode()}
code, answer = cluster[0].call("/v1/lookup/own", request)
need(code in (200, 404) and "first_position" not in answer, f"the search got {code} {answer}")
want(code == 200, f"the log holds the later ID {ahead}, and the search answered {answer.get('reason')}")
finish("the search named the later ID")
