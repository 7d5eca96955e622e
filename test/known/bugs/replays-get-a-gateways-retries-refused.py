"""In a rush, somebody with no key repeats one of a gateway's records. Twice a second, the gateway sends again another write that has
committed, as it would after a lost answer. It must learn that it has committed.

With --control nothing is repeated."""
from rush import *

cluster = Cluster(3, lab={"sync": "2ms", "mib_per_s": 0.5}).found("--signatures", "synthetic")
key = public_bytes(cluster.secret)


class Synthetic:
    def sign(message):
        half = hashlib.sha256(key + hashlib.sha256(message).digest()).digest()
        return half + hashlib.sha256(key + half).digest()


cluster.secret = Synthetic
need(cluster.whole(), "the cluster did not become whole")
cluster.fill(1, 160)
own = cluster.sign(new_id(), os.urandom(160))
need(cluster[0].call("/v1/write", own)[1].get("outcome") == "committed", "the first attempt did not commit")
record = cluster[0].call("/v1/records?from=1")[1]["records"][0]
copy = {field: record[field] for field in ("gateway", "id", "payload", "signature")}
rush = Rush(cluster, [{"name": "obedient", "mode": "obey", "count": 200, "size": 160, "window": 8, "to": 28}])


def replay(v):
    while rush.now() < 26:
        v.call("/v1/write", copy)
        time.sleep(0.01)


rush.at(5)
for v in [] if "--control" in sys.argv else cluster * 3:
    threading.Thread(target=replay, args=[v], daemon=True).start()
rush.at(10)
answers = collections.Counter()
while rush.now() < 25:
    answer = cluster[0].call("/v1/write", own)[1]
    answers[answer.get("reason", "committed")] += 1
    time.sleep(max(0.5, answer.get("retry_after_ms", 0) / 1000))
rush.report()
share = rush.total("obedient", 10, 25)["committed"] / 15 / 200
need_pace(share > 4, f"the others got only {share:.1f} writes a second")
want(answers["committed"] >= 0.8 * answers.total(), f"the others got {share:.0f} writes a second each, and the gateway's two retries a second got {dict(answers)}")
finish(f"the gateway's retries got {dict(answers)}")
