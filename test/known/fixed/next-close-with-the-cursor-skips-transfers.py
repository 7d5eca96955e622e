"""In a rush, a transfer of January commits after the first of February. Both months are closed as docs/month-end.md says. The two closes together
must hold every transfer. The script gives January's last cursor to February's read unless the manual says otherwise.

With --control February is read with no cursor, and January again with it."""
import outbox as library
from lab import *

cluster = Cluster(1).found()
outbox = Outbox(cluster)
need(outbox.start(), f"the outbox did not start: {outbox.last_words()}")
paid = set()


def pay(reference, created):
    library.CREATED = created
    need(outbox.put(reference, query="?wait=8s")[0] == 200, "a transfer did not commit")
    paid.add(reference)


def close(since, until, *flags):
    cluster.must("backup", ROOT / "backup")
    return records(cluster, "--backup", ROOT / "backup", "--created-since", since, "--created-until", until, *flags)


pay("early-february", "2090-02-01T00:10:00Z")
pay("january", "2090-01-31T23:50:00Z")
books = close("2090-01-01", "2090-02-01")
cursor = ["--cursor", books[-1]["cursor"]]
pay("late-january", "2090-01-31T23:55:00Z")
pay("february", "2090-02-15T12:00:00Z")
if "--control" not in sys.argv and "Read each new month with no cursor" not in open("docs/month-end.md").read():
    books += close("2090-02-01", "2090-03-01", *cursor)
else:
    books += close("2090-02-01", "2090-03-01") + close("2090-01-01", "2090-02-01", *cursor)
missing = sorted(paid - {r["payload"].decode() for r in books})
want(not missing, f"both closes exited with 0, and neither holds {missing}")
finish("the closes hold every transfer")
