"""An ID is dated 18 s ahead, and is trimmed after that date. Once it is forgotten, an ID that was made after its commit, and has waited since, is too_old.

--control dates that ID with the present time.
"""
from lab import *


def id_at(ms):
    return uuid.UUID(int=ms << 80 | 7 << 76 | random.getrandbits(12) << 64 | 2 << 62 | random.getrandbits(62))


def now():
    return time.time_ns() // 10**6


def forget(through):
    c.must("trim", "--through", through, "--yes")
    c.await_horizon(through)
    for v in c:  # or they would still have these few IDs in memory
        v.stop()
    for v in c:
        v.start()
    need(c.whole(), "the cluster did not come back")


ahead = 0 if "--control" in sys.argv else 9000
c = Cluster(3).found()
need(c.whole(), "the cluster did not become whole")

# IDs are remembered for a while, and the write is younger than every record that was trimmed.
c.forget_soonest("2s")
fast = now() + 2 * ahead
position = c.write(b"from a fast clock", id_at(fast))["position"]
time.sleep(5)
waiting = id_at(now())
time.sleep(max(fast - now(), 0) / 1000 + 1)
forget(c.write(b"no date", uuid.uuid4())["position"])
late = c.write(b"waited", waiting)
print("made 5 s after the only forgotten record had committed:", late)
want(late["outcome"] == "committed", f"a write that was made 5 s after the last forgotten one had committed got {late.get('reason')}")
finish("the write committed")
