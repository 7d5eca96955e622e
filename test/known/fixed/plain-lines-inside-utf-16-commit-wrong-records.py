"""A shell appends lines with bare line feeds to a file in UTF-16, and PowerShell appends another. `weir write` commits wrong records, and exits with 0.

With --control the same lines are saved in one piece.
"""
from lab import *

cluster, (a, b, c) = Cluster(1).found(), ("pay 10\r\n", "pay 20\npay 21\n", "pay 30\r\n")
(ROOT / "transfers.txt").write_bytes((a + b + c).encode("utf-16") if "--control" in sys.argv else a.encode("utf-16") + b.encode() + c.encode("utf-16-le"))
done = cluster.weir("write", "--new-job", "--file", ROOT / "transfers.txt")
written = sorted(r["payload"].decode() for r in records(cluster))
want(written == ((a + b + c).splitlines() if done.returncode == 0 else []), f"exit code {done.returncode}, and the records {ascii(written)}")
need(done.returncode == 0 or "appended to UTF-16" in done.stderr, f"it failed for another reason: {done.stderr}")
finish("the file was written as its four lines, or refused whole")
