"""`weir write` commits wrong records, and exits with 0, for files that were joined or appended to as is usual on Windows.

With --control the same lines are saved in one piece.
"""
from lab import *

cluster, first, rest = Cluster(3).found(), "pay 10\r\n", "pay 20\r\npay 30\r\n"
files = {
    "plain text appended to UTF-16": (first.encode("utf-16") + rest.encode(), (first + rest).encode("utf-16")),
    "three exports with a byte-order mark, the last empty": (b"".join(part.encode("utf-8-sig") for part in (first, rest, "")), (first + rest).encode("utf-8-sig")),
    "the Ctrl-Z that `copy a+b` adds": ((first + rest + "\x1a").encode(), (first + rest).encode()),
}
for name, forms in files.items():
    (ROOT / "transfers.txt").write_bytes(forms["--control" in sys.argv])
    before = len(records(cluster))
    code = cluster.weir("write", "--new-job", "--file", ROOT / "transfers.txt").returncode
    written = [r["payload"].decode() for r in records(cluster)[before:]]
    want(written == ((first + rest).splitlines() if code == 0 else []), f"{name}: exit code {code}, and the records {ascii(written)}")
finish("each file was written as its three lines, or refused whole")
