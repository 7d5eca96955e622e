"""The power fails just after v2 has written a file of its ID index. v1 comes back on a snapshot, and a vouch without v2 gives up the last batch.
v2 returns as it is, nothing says FORKED, and it is current. It must find the writes of the new epoch, and as leader must not commit them again.

With --control the power fails three seconds later. v2 is then called FORKED, and starts with an empty folder, as the runbook says.
With --no-lab the index has its default span, which takes 1.7 million writes."""
from lab import *

plain = "--no-lab" in sys.argv
c = Cluster(3, lab=None if plain else {"index_span": 256})
for v in c:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
v1, v2, v3 = c.found()
need(c.whole(), "the cluster did not become whole")
c.must("leader", "move", "v1")
c.must("write", "--job", "fill", "--created", time.strftime("%FT%TZ", time.gmtime()),
       input="x\n" * ((1 << 20 if plain else 256) * 5 // 3 - 20), timeout=300)  # v2's first file ends some 20 positions on
need(c.whole(), "the cluster did not catch up")


def batch(v, ids):
    """The positions."""
    body = {"writes": [c.sign(id, b"pay") for id in ids]}
    results = wait(lambda: (r := v.call(f"/v1/writes?epoch={c.epoch}", body)[1].get("results")) and all(x["outcome"] == "committed" for x in r) and r, 20)
    need(results, "a batch did not commit")
    return [r["position"] for r in results]


v3.stop(signal.SIGTERM)
time.sleep(3)
snapshot, index = Snapshot(v1.data), lambda: set(v2.data.glob("ids-derived-exact-*[0-9]"))
before = index()
batch(v1, [new_id() for _ in range(30)])
need(wait(lambda: index() - before, 20, 0.002), "v2 wrote no file of its index")
if "--control" in sys.argv:
    time.sleep(3)
for v in v2, v1:
    v.stop()
    shutil.rmtree(f"/dev/shm/{v.name}")
snapshot.roll_back()
v1.data.with_suffix(".journal").unlink(missing_ok=True)
v1.start(), v3.start()
vouch = "vouch", "--config", v1.config, "--without", "v2", "--confirm-members", "--confirm-keys", "--yes", "--token-sha256", hashlib.sha256(c.token.encode()).hexdigest()
need(wait(lambda: "v2" in v1.status().get("waiting", "") and c.weir(*vouch).returncode == 0, 30, 1), "the vouch failed")
c.epoch = v1.call("/v1/info")[1]["epoch"]
ids = [new_id() for _ in range(30)]
first = batch(v1, ids)

v2.start()
need(wait(lambda: c.whole(0) or v1.status().get("forked_from"), 30), "v2 neither rejoined nor forked")
if forked := v1.status().get("forked_from"):
    v2.stop()
    shutil.rmtree(v2.data)
    v2.data.with_suffix(".journal").unlink(missing_ok=True)
    v2.start()
need(c.whole(60) and wait(v2.ready, 20), "v2 did not become current")
missed = sum(v2.call(f"/v1/lookup?gateway=shop&id={id}")[0] == 404 for id in ids)
verified = c.weir("verify", "--cluster").returncode
c.must("leader", "move", "v2")
batch(v2, ids)
counts = collections.Counter(r["id"] for r in records(c, "--from", min(first), "--epoch", c.epoch))
twice = sum(count > 1 for count in counts.values())
want(not missed and not twice, f"v2 is current and `weir verify --cluster` exits with {verified}, but of 30 writes of the new epoch "
                               f"it answers not_found for {missed}, and after a retry {twice} are in the log twice")
finish(f"v2 {'was called FORKED and emptied' if forked else 'came back as it was'}, and knows every write")
