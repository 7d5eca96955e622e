"""An archive begins after a trim. A backup with all the history is restored with --all-history, so the archive then starts at 1.
The backup is restored once more, plainly. The archive must keep its start. With --control the second restore has --all-history too."""
from lab import *

c, vault = Cluster(1, lab={"segment_bytes": 1 << 16}).found(), ROOT / "vault"
vault.mkdir()
c.fill(30, 8000)
c.must("backup", ROOT / "backup")
c.must("trim", "--through", 27, "--yes")
need(wait(lambda: len(list(c[0].data.glob("log-segment-*"))) < 3, 30), "the trim deleted no file")
c.must("archive", "set", f"file://{vault}", "--no-encryption")


def start():
    c.fill(3)
    c.must("archive", "status", "--wait", "30s")
    return c[0].status()["archive"]["first_position"]


need(start() == 28, "the archive does not begin at the trim")
c.must("backup", ROOT / "backup")
restore(c, ROOT / "backup", "--all-history")
need(start() == 1, "the archive did not gain the history")
restore(c, ROOT / "backup", *["--all-history"] * ("--control" in sys.argv))
want((first := start()) == 1, f"the archive's start has moved from 1 to {first}")
want([r["position"] for r in records(c, "--from", 1)] == list(range(1, 37)), "a read of the whole history differs")
c.must("verify", f"file://{vault}")
finish("the archive still starts at 1")
