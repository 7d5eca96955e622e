"""One ID that is dated nine seconds ahead makes its gateway's new IDs too_old.

--control dates that ID with the present time.
"""
from lab import *


def id_at(ms):
    return uuid.UUID(int=ms << 80 | 7 << 76 | random.getrandbits(12) << 64 | 2 << 62 | random.getrandbits(62))


def now():
    return time.time_ns() // 10**6


def forget(through):
    c.must("trim", "--through", through, "--yes")
    need(wait(lambda: all(list(v.data.glob(f"ids-tombstone-*-{through:016}")) for v in c), 40), "the validators did not forget the trimmed IDs")
    for v in c:  # or they would still have these few IDs in memory
        v.stop()
    for v in c:
        v.start()
    need(c.whole(), "the cluster did not come back")


ahead = 0 if "--control" in sys.argv else 9000
c = Cluster(3, lab={}).found()
need(c.whole(), "the cluster did not become whole")

# IDs are forgotten with the trim, and the write is made after that.
c.must("retention", "--remember-ids", "0", "--yes")
fast = now() + ahead
forget(c.write(b"from a fast clock", id_at(fast))["position"])
need_luck(not ahead or now() < fast - 500, "the restart took too long")
fresh = c.write(b"new", id_at(now()))
print("made after the trim:", fresh)
want(fresh["outcome"] == "committed", f"a write that was made after the trim got {fresh.get('reason')}")
finish("the write committed")
