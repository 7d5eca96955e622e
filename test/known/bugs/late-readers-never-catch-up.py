"""Six readers of a 4-core validator stop for three seconds in a JSON month-end. All must catch up again.

With --control they never stop. It needs about eight idle cores.
"""
import contextlib, re
from lab import *

os.environ["GOMAXPROCS"] = "4"
cluster = Cluster(3, lab={"sync": "2ms", "mib_per_s": 11}).found()
need(cluster.whole(), "the cluster did not come up")
cluster.env["GOMAXPROCS"] = "8"
scenario = ROOT / "rush.yaml"
scenario.write_text(yaml.safe_dump({"name": "rush", "interface": "grpc", "cluster": {"validators": 3, "signatures": "synthetic"},
                                    "gateways": [{"name": "merchants", "count": 2000, "zipf": 0.5, "payload": "json", "batch": 20}],
                                    "phases": [{"name": "rush", "for": "90s", "rate": 85000}]}))
serving = next(v for v in reversed(cluster) if v is not cluster.leader())
reached, going = [0] * 6, threading.Event()
going.set()


def follow(n):
    tail = serving.send("/v1/tail?from=1", timeout=30).getresponse()
    with contextlib.suppress(OSError, http.client.HTTPException):
        while going.wait() and (piece := tail.read1(1 << 20)):
            if found := re.match(rb'"position":(\d+),', piece[piece.rfind(b'"position":'):]):
                reached[n] = int(found[1])


for n in range(len(reached)):
    threading.Thread(target=follow, args=[n], daemon=True).start()
spawn(WEIR, "bench", scenario, "--profile", cluster.profile, env=cluster.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
last = lambda: serving.status()["last_position"]
need(wait(lambda: last() > 500_000, 40), "the load did not start")
if "--control" not in sys.argv:
    going.clear()
time.sleep(3)
going.set()
began, lags = last(), []
for _ in range(6):
    lags.append(last() - min(reached))
    time.sleep(10)
rate = (last() - began) // 60
if rate <= 70_000:
    finish(f"only {rate} writes a second committed, and the bug needs a faster machine")
want(min(lags[-3:]) < 50_000, f"at {rate} writes a second, the readers were behind by {lags} records, ten seconds apart")
finish(f"at {rate} writes a second, the readers were behind by {lags} records")
