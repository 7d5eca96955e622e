"""One voter of five has syncs of 3 s, and the others 30 ms. The leader and one quick follower crash. The three that are left must elect a leader.
--control: no disk is slow."""
from lab import *

c = Cluster(5, lab={"sync": "30ms"}).found()
need(c.whole(), "the cluster did not become whole")
c.fill(5)
leader = c.leader()
other, *left = (v for v in c if v is not leader)
if "--control" not in sys.argv:
    left[0].faults(sync_micros=3_000_000)
need(c.write(among=[leader])["outcome"] == "committed", "one slow disk stopped the writes")
time.sleep(7)

term = leader.status().get("term")
other.stop()
leader.stop()
began = time.monotonic()
elected = wait(lambda: any(v.status().get("phase") == "leader" for v in left), 60, 0.2)
want(elected, f"three of five voters elected no leader in 60 s, and the term rose from {term} to {left[1].status().get('term')}")
finish(f"a leader was elected in {time.monotonic() - began:.1f} s")
