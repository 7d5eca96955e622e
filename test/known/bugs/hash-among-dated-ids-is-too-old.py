"""A gateway's UUIDv7s have been trimmed and forgotten. It then takes a raw hash for an ID, and that write must commit.
The hash is the first that looks like a UUIDv7 of a past date. The index has small spans, in place of a million writes.
With --control the hash gets the version of a UUIDv8."""
import hashlib
from lab import *

cluster = Cluster(1, lab={"index_span": 64, "segment_bytes": 32768}).found()
cluster.fill(700, 100)
oldest = uuid.UUID(next(iter(cluster.acked)))
cluster.must("trim", "--through", 695, "--yes")
need(wait(lambda: cluster.write(b"other", oldest).get("reason") == "too_old", 60, 0.5), "the log forgot no ID")
hashes = (uuid.UUID(bytes=hashlib.sha256(b"sale %d" % n).digest()[:16]) for n in itertools.count())
id = next(id for id in hashes if id.version == 7 and id < oldest)
if "--control" in sys.argv:
    id = uuid.UUID(int=id.int & ~(15 << 76) | 8 << 76)
answer = cluster.write(b"pay 12.50", id)
want(answer["outcome"] == "committed", f"a new write under the hash {id} got {answer.get('reason')}")
finish("the write committed")
