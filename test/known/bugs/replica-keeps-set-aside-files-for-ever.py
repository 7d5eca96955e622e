"""A replica mends itself after a bad sector. Then a trim must free its disk. With --control the validator is a voter."""
from lab import *

cluster = Cluster(3).found()
v4 = Validator(cluster, "v4", next(ports))
cluster.must("init", "--dir", cluster.folder, "--add", f"v4=127.0.0.1:{v4.port}")
v4.start()
cluster.must("validator", "add", "v4", f"127.0.0.1:{v4.port + 2}", *["--replica"] * ("--control" not in sys.argv))
cluster.fill(300, 250_000)
current = lambda: (s := v4.status()).get("last_position") == 300 and s["phase"] in ("replica", "follower")
need(wait(current, 30), "v4 did not catch up")

v4.stop(signal.SIGTERM)
with open(min(v4.data.glob("log-segment-*")), "r+b") as file:
    file.write(bytes(4096))
v4.start()
need(wait(current, 40), "v4 did not catch up again")
cluster.must("trim", "--through", 300, "--yes")
aside = lambda: sum(path.stat().st_size for path in v4.data.glob("log-aside-*")) >> 20
wait(lambda: not list(v4.data.glob("log-aside-*")), 15)
want(not aside(), f"v4 has caught up and every record is trimmed, yet it keeps {aside()} MiB of log-aside files")
finish("v4 has given the space back")
