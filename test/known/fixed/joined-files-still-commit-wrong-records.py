"""`weir write` commits wrong records, and exits with 0, if the sign that files were joined is not in an unended last line.

With --control the same lines are saved in one piece.
"""
from lab import *

cluster, (a, b, c) = Cluster(3).found(), ("pay 10\r\n", "pay 20\r\n", "pay 30\r\n")
files = {
    "plain text appended to UTF-16, and then PowerShell's >> again": a.encode("utf-16") + b.encode() + c.encode("utf-16-le"),
    "a line appended behind the Ctrl-Z of `copy a+b`": (a + b + "\x1a" + c).encode(),
}
for number, (name, joined) in enumerate(files.items()):
    (ROOT / "transfers.txt").write_bytes((a + b + c).encode("utf-16") if "--control" in sys.argv else joined)
    before = len(records(cluster))
    code = cluster.weir("write", "--job", f"job-{number}", "--created", CREATED, "--file", ROOT / "transfers.txt").returncode
    written = [r["payload"].decode() for r in records(cluster)[before:]]
    want(written == ((a + b + c).splitlines() if code == 0 else []), f"{name}: exit code {code}, and the records {ascii(written)}")
finish("each file was written as its three lines, or refused whole")
