"""Two services put 1,000 sales each, with their true times in Weir-Created. One names a sale by a hash in a UUID's spelling, as PostgreSQL's md5(...)::uuid
gives. The other spells a UUIDv4 in Crockford's base32. A reference may be any text, so the outbox must take them all.

Cause: api.Created takes such a reference for a UUIDv7 or a ULID, and refuses any other time. If the given time won, a repeat with none would be paid again.

With --control each reference begins with `sale-`."""
from lab import *

c = Cluster(1).found()
box = Outbox(c)
need(box.start(), f"the outbox did not start: {box.last_words()}")
hashed = [uuid.UUID(bytes=hashlib.md5(b"order %d" % i).digest()) for i in range(1000)]
base32 = lambda id: "".join("0123456789ABCDEFGHJKMNPQRSTVWXYZ"[id.int >> shift & 31] for shift in range(125, -1, -5))
prefix = "sale-" * ("--control" in sys.argv)
for kind, references in ("hashes", map(str, hashed)), ("UUIDv4s in base32", (base32(uuid.UUID(int=id.int, version=4)) for id in hashed)):
    refused = {reference: answer for reference in references if (answer := box.put(prefix + reference))[0] not in (200, 202)}
    if not want(not refused, f"{len(refused)} of 1,000 {kind} got a final {sorted({code for code, _ in refused.values()})}"):
        link = http.client.HTTPConnection("127.0.0.1", box.port, timeout=20)
        link.request("PUT", f"/v1/outbox/{next(iter(refused))}", "pay", {"Authorization": "Bearer " + box.token})
        print(*next(iter(refused.items())), "and with no time:", receive(link))
finish("the outbox took all 2,000")
