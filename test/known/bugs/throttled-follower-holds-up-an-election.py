"""One follower of three runs for 10 ms in each 100, as in a container that has used up its CPU quota. It keeps up, and could make a majority. Then the leader
hangs. The other follower calls an election at once, but the throttled one goes on believing in the leader for 5 to 30 s, where the manual promises 5.
Raft.Woke and Table.Woke excuse every pause of their own process, with no limit, so the leader's silence hardly grows.

With --control the follower is throttled only from just after the election."""
from lab import *

c = Cluster(3).found()
need(c.whole(), "the cluster did not become whole")
c.fill(3)
leader = c.leader()
slow, other = (v for v in c if v is not leader)


def throttle():
    while True:
        slow.process.send_signal(signal.SIGSTOP), time.sleep(0.09)
        slow.process.send_signal(signal.SIGCONT), time.sleep(0.01)


throttling = threading.Thread(target=throttle, daemon=True)
if "--control" not in sys.argv:
    throttling.start()
time.sleep(2)
need_pace(c.leader() is leader, "the lead moved")
leader.process.send_signal(signal.SIGSTOP)
began = time.monotonic()
insist(wait(lambda: other.status().get("leader") in (slow.name, other.name), 60), "no leader within a minute")
took = time.monotonic() - began
if "--control" in sys.argv:
    throttling.start()
want(c.write(among=[other])["outcome"] == "committed", "the two committed nothing")
want(took <= 5, f"another took over only after {took:.1f} s")
finish(f"another took over after {took:.1f} s")
