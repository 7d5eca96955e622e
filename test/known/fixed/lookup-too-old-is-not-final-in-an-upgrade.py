"""In a rolling upgrade, a follower of this release says that a write is too old to commit. The leader, of 0.6.0, then commits it.

With --control the leader is of this release too."""
from lab import *
import cluster as rig

if "--control" not in sys.argv:
    rig.WEIR = WEIR_0_6_0
c = Cluster(3, lab={}).found()
need(c.whole(), "the cluster did not become whole")
c.must("retention", "--remember-ids", "2s", "--yes")  # stands for the default of seven days
late = new_id()  # a transfer that waits at its gateway
time.sleep(0.01)
c.fill(6)
c.must("trim", "--through", 6, "--yes")
need(wait(lambda: all(list(v.data.glob("ids-tombstone-*")) for v in c), 40), "the validators did not forget the trimmed IDs")

leader = c.leader()
follower = next(v for v in c if v is not leader)
follower.stop(signal.SIGTERM)
rig.WEIR = WEIR
follower.start()
need(c.whole() and wait(follower.ready, 20), "the follower did not come back")
need_luck(c.leader() is leader, "the leader changed")

proof = c.secret.sign(b"weir-lookup-v1\0" + c.log_id.bytes + b"\x04shop" + late.bytes)
lookup = {"gateway": "shop", "id": str(late), "signature": base64.b64encode(proof).decode()}
answer = wait(lambda: (a := follower.call("/v1/lookup/own", lookup))[0] in (404, 410) and a[1], 10) or {"reason": "nothing final"}
first = c.write(b"pay 12.50", late)
want(answer["reason"] != "too_old" or first["outcome"] != "committed",
     f"a lookup said too_old, and the write then committed at {first.get('position')}")
finish(f"a lookup said {answer['reason']}, and the write was {first['outcome']}")
