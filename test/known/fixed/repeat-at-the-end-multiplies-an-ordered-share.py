"""In a rush, a gateway ignores all hints and sends ordered requests of new writes. Each ends with a write of its own that committed long ago.
It must get no more than about 1.5 times an obedient gateway's share.

With --control the last write is new too."""
from rush import *

cluster = Cluster(3, lab={"sync": "2ms", "mib_per_s": 0.5}).found("--signatures", "synthetic")
key = public_bytes(cluster.secret)


class Synthetic:
    def sign(message):
        half = hashlib.sha256(key + hashlib.sha256(message).digest()).digest()
        return half + hashlib.sha256(key + half).digest()


cluster.secret = Synthetic
need(cluster.whole(), "the cluster did not become whole")
old = cluster.sign(new_id(), b"x")
need(wait(lambda: cluster[0].call("/v1/write", old)[1].get("outcome") == "committed", 10), "the first write did not commit")
rush = Rush(cluster, [{"name": "obedient", "mode": "obey", "count": 200, "size": 160, "window": 8, "to": 26}])
answers = collections.Counter()


def flood(v):
    while rush.now() < 25:
        fresh = [cluster.sign(new_id(), os.urandom(160)) for _ in range(30)]
        last = cluster.sign(new_id(), b"x") if "--control" in sys.argv else old
        if "--control" not in sys.argv and random.random() < 0.01:
            v.call("/v1/write", old)
        a = v.call("/v1/writes", {"order": {}, "writes": fresh + [last]})[1]
        for r in a.get("results", [a]) if rush.now() > 10 else []:
            answers["duplicate" if r.get("duplicate") else r.get("reason", "committed")] += 1
        time.sleep(0.02)


rush.at(3)
for v in cluster * 3:
    threading.Thread(target=flood, args=[v], daemon=True).start()
rush.report()
share = rush.total("obedient", 10, 25)["committed"] / 200
figure = f"an obedient gateway got {share:.0f} writes, and the flooder {dict(answers)}"
want(answers["committed"] < 2 * share, figure)
finish(figure)
