"""A log takes 150,000 writes a second, with a short retention, and remembers their IDs as by default. One validator is a round trip of 400 ms away, on a link with
no cap, and keeps up. It is then wiped. It never joins again while the load lasts: it fetches sealed IDs more slowly than the others seal new ones.
The limit is 1 MiB, or some 45,000 IDs, for each round trip. So 60 ms are too much from 700,000 writes a second on, and at any rate of writes
a week of the brief's IDs takes such a validator over six hours, however fast its disk and link.

It breaks the promise that an empty validator copies the log and votes again, and the times that docs/retention.md gives for a replacement.

Cause: Fetcher (internal/protocol/transfer/fetcher.go) has one request under way, Index.Serve answers it with at most 1 MiB, and Planner.baseToReach
goes by the leader's base, which moves on once the leader has held 1 GiB for the joiner.

--control  the round trip falls to 20 ms as the validator is wiped"""
from bench import *

RATE, ROUND_TRIP = int(os.environ.get("RATE", 150_000)), int(os.environ.get("RTT", 400))
c = Cluster(3, lab={"segment_bytes": 16 << 20})
for v in c:
    v.data = pathlib.Path("/dev/shm") / v.name
    v.configure(data=str(v.data))
found(c)
c.must("retention", "--max-bytes", "64MiB", "--yes")
leader = c.leader()
far = next(v for v in c if v is not leader)
near = [v for v in c if v is not far]


def place(round_trip):
    far.configure(lab=c.lab | {"delay": f"{round_trip // 2}ms"})
    for v in near:
        v.faults(peer_delay_micros={far.name: round_trip * 500})


far.stop(signal.SIGTERM)
place(ROUND_TRIP)
far.start()
need_pace(c.whole(60), "the cluster did not become whole")
profile = yaml.safe_load(c.profile.read_text())
profile |= {key: [profile[key][c.index(v)] for v in near] for key in ("endpoints", "grpc")}
(c.folder / "near.yaml").write_text(yaml.safe_dump(profile))
(ROOT / "scenario.yaml").write_text(yaml.safe_dump({"name": "fast", "interface": "grpc", "phases": [phase("steady", 900, RATE)],
                                                    "gateways": [{"name": "g", "count": 200, "batch": 256, "payload_bytes": 100, "retry": "none"}]}))
load = spawn(WEIR, "bench", ROOT / "scenario.yaml", "--profile", c.folder / "near.yaml", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
last = lambda v: v.status().get("last_position", 0)
need_pace(wait(lambda: last(leader) > 30 * RATE, 45, 0.5), "the load is too slow")
need_pace(wait(lambda: last(leader) - last(far) < 2 * RATE, 10), "the far validator did not keep up before it was wiped")

far.stop()
shutil.rmtree(far.data)
far.data.with_suffix(".journal").unlink(missing_ok=True)
place(20 if "--control" in sys.argv else ROUND_TRIP)
far.start()
began, from_position, samples = time.monotonic(), last(leader), []


def joined():
    sealed = lambda v: sum(file.stat().st_size for pattern in ("ids-sealed-*", "ids-incoming-*") for file in v.data.glob(pattern))
    try:
        samples.append((time.monotonic() - began, sealed(leader) / 2**20, sealed(far) / 2**20))
    except FileNotFoundError:
        pass
    len(samples) % 10 or print("%.0f s: the leader has %.0f MiB of sealed IDs, and the joiner %.0f" % samples[-1], last(leader), last(far))
    return last(far) > last(leader) - 2 * RATE


if wait(joined, 70, 1):
    finish(f"it was current after {time.monotonic() - began:.0f} s")
rate = (last(leader) - from_position) / (time.monotonic() - began)
need_pace(rate > 0.9 * RATE, f"only {rate:,.0f} writes a second committed")
(t0, theirs0, own0), (t1, theirs1, own1) = samples[len(samples) // 4], samples[-1]
want(theirs1 - own1 < theirs0 - own0, f"after {t1:.0f} s it has not joined, and what it lacks of the sealed IDs has grown from {theirs0 - own0:.0f} to {theirs1 - own1:.0f} MiB: "
     f"it fetches {(own1 - own0) / (t1 - t0):.1f} MiB a second, and the leader seals {(theirs1 - theirs0) / (t1 - t0):.1f}")
finish("it gains on the leader")
