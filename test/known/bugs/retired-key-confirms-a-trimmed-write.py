"""A retired key must open nothing. Its holder knows the ID of a write that the next key signed while both were valid, which is trimmed
but remembered, and guesses its payload. The index has small spans, in place of a million writes. With --control the key is retired before that write."""
from lab import *

cluster = Cluster(1, lab={"index_span": 64, "segment_bytes": 32768}).found()  # cluster.write goes on signing with the first key
cluster.must("retention", "--remember-ids", "forever", "--yes")
cluster.must("gateway", "keygen", "shop", "--out", key := ROOT / "next.key")
cluster.must("gateway", "rotate", "shop", "--key", key, *["--keep-old"] * ("--control" not in sys.argv))
cluster.must("write", "--key", key, "--id", id := new_id(), "pay 12.50")
cluster.must("write", "--key", key, input="".join(os.urandom(100).hex() + "\n" for _ in range(1000)))
cluster.must("gateway", "retire", "shop")
cluster.must("trim", "--through", 900, "--yes")
need(wait(lambda: cluster[0].status().get("first_position", 0) > 1, 30), "nothing was trimmed")
answer = cluster.write(b"pay 12.50", id)
want(answer.get("reason") == "retired_key", f"the retired key guessed the payload of a later key's record, and was told its position, {answer.get('position')}")
finish("the retired key learnt nothing")
