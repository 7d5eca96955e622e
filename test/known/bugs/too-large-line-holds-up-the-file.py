"""A proxy takes at most 100 KB, and one line of an unordered `weir write` is larger. Every other line must commit.
--control puts the large line last."""
from lab import *

cluster = Cluster(3).found()
proxy = Proxy(cluster)
proxy.before = lambda path, body: (413, {}, b"too large") if len(body) > 100000 else None
lines = [f"pay {i}" for i in range(5000)]
everything = lines + ["x" * 200000] if "--control" in sys.argv else lines[:10] + ["x" * 200000] + lines[10:]
(ROOT / "day.txt").write_text("".join(line + "\n" for line in everything))
codes = [cluster.weir("write", "--file", ROOT / "day.txt", "--endpoint", proxy.url, "--wait", "5s").returncode for _ in range(2)]
log = times_in_log(cluster)
missing = sum(line not in log for line in lines)
want(not missing, f"after a run and a rerun, which exited with {codes}, {missing} of the 5000 small lines are not in the log")
finish("all 5000 small lines committed")
