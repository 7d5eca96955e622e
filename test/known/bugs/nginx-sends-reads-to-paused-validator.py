"""One follower of three has been paused for 15 s behind the shipped nginx file. New `weir write` and `weir read` commands
must be routed round it. --control uses the shipped HAProxy file, with the same pause."""
import collections
from lab import *

cluster = Cluster(3).found()
url = (haproxy if "--control" in sys.argv else nginx)(cluster)
front = Validator(cluster, "proxy", int(url.rsplit(":", 1)[1]))
load = Load(cluster, among=[front], pause=0.02)  # other gateways write all the time, so the proxy can learn from them
time.sleep(2)
next(v for v in cluster if v is not cluster.leader()).process.send_signal(signal.SIGSTOP)
time.sleep(15)


def run(i):
    time.sleep(i * 0.3)
    words = ["write", f"pay {i}"] if i < 15 else ["read", "--last", "1"]
    return words[0], cluster.weir(*words, "--endpoint", url)


with ThreadPoolExecutor(30) as pool:
    done = list(pool.map(run, range(30)))
load.stop()
print(f"meanwhile {len(load.times)} plain writes committed through the proxy, and {len(load.failures)} failed")
failed = [(name, r) for name, r in done if r.returncode]
for text, count in collections.Counter(f"{name}: exit {r.returncode}: {r.stderr.splitlines()[0]}" for name, r in failed).items():
    print(count, "x", text)
count = collections.Counter(name for name, _ in failed)
want(not failed, f"with one follower of three paused, {count['write']} of 15 `weir write` and {count['read']} of 15 `weir read` commands hung for 10 s and failed")
finish("all 30 commands succeeded")
