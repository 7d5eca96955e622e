"""500 well-behaved readers each ask for one full page over gRPC, from a validator with the default limits. Its memory must stay
near those limits. With --control the same readers ask for the same page over HTTP."""
import collections, concurrent.futures, resource
from lab import *

READERS, ALLOWED_MIB = int(os.environ.get("READERS", 500)), 1024  # twice limits.buffered_bytes, and the 512 MiB of docs/overload.md
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
cluster = Cluster(1).found()
v = cluster[0]
memory = lambda key: next(int(line.split()[1]) for line in open(f"/proc/{v.process.pid}/status") if line.startswith(key)) // 1024
for _ in range(24):  # 12,000 records of 330 bytes
    writes = [cluster.sign(new_id(), os.urandom(330)) for _ in range(500)]
    need(wait(lambda: {r["outcome"] for r in v.call("/v1/writes", {"writes": writes})[1].get("results", [])} == {"committed"}, 30), "the log did not fill")
token, before = cluster.must("token", "add", "books").strip(), memory("VmRSS")


def over_http(link):
    link.request("GET", "/v1/records?from=1&limit=10000", headers={"Authorization": "Bearer " + token})
    gate.wait()
    answer = link.getresponse()
    while answer.read(1 << 18):
        pass
    return answer.status


if "--control" in sys.argv:
    gate = threading.Barrier(READERS)
    with concurrent.futures.ThreadPoolExecutor(READERS) as pool:
        outcomes = dict(collections.Counter(pool.map(over_http, [http.client.HTTPConnection(v.host, v.port, timeout=60) for _ in range(READERS)])))
else:
    outcomes = subprocess.check_output([PROGRAMS / "readers", f"{v.host}:{v.port + 1}", token, str(READERS), "10000"], text=True).strip()
need(v.alive(), f"the validator died: {v.last_words()}")
figures = f"{READERS} readers took the validator's memory from {before} to {memory('VmHWM')} MiB; they got {outcomes}"
want(memory("VmHWM") < ALLOWED_MIB, figures)
finish(figures)
