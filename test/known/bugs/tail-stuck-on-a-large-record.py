"""A reader has a line of 200 kbit/s, and the log has one record of 256 KiB. `weir tail` must get past it, as `weir read` does.
--control uses `weir read`."""
from lab import *

cluster = Cluster(3).found()
cluster.must("write", "--ordered", input="first\n" + "x" * (256 << 10) + "\nlast\n")
line, out = Uplink(cluster, 0.2, down=True), ROOT / "out.txt"
began = time.monotonic()
spawn(WEIR, "read" if "--control" in sys.argv else "tail", "--from", "1", "--raw", *line.flags, env=cluster.env, stdout=open(out, "w"), stderr=open(ROOT / "err.txt", "w"))
want(wait(lambda: out.read_text().endswith("last\n"), 70),
     f"in 70 s the tail took {line.sent} bytes from the line, and printed only {out.read_text()[:20]!r}; its standard error has {(ROOT / 'err.txt').read_text()[-200:]!r}")
finish(f"all three records came in {time.monotonic() - began:.0f} s")
