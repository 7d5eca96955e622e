"""The leader has one core, and 300 readers replay its log over HTTP. It must stay the leader. With --control there are four readers."""
import contextlib
from concurrent.futures import ThreadPoolExecutor
from bench import *

READERS, RECORDS = 4 if "--control" in sys.argv else 300, 200_000
cluster = Cluster(3, lab={"sync": "2ms", "mib_per_s": 200})
for v in cluster:
    v.start(*one_core(), "nice", "-n", -20)  # it cannot move away from other work, so that must give way
cluster.found("--signatures", "synthetic")
bench([{"name": "shops", "count": 100, "batch": 100}], [phase("fill", 4, RECORDS // 4)], on=cluster, interface="grpc")
leader = cluster.leader()
term, end = leader.status()["term"], time.monotonic() + 20


def read():
    while time.monotonic() < end:
        path = random.choice(["/v1/tail?from=1", f"/v1/records?limit=10000&from={random.randrange(1, RECORDS // 2)}"])
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(leader.send(path, timeout=1)) as link:
            answer = link.getresponse()
            while time.monotonic() < end and answer.read1(1 << 20):
                pass


with ThreadPoolExecutor(READERS) as pool:
    for reader in [pool.submit(read) for _ in range(READERS)]:
        reader.result()
elections = cluster.leader().status()["term"] - term
figure = f"in 20 s, {READERS} readers caused {elections} elections"
want(elections == 0, figure)
finish(figure)
