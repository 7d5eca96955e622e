"""Forty IDs are dated at scattered times of the next ten weeks, and a backup loses them. Its summaries join those times into a span
that begins now. A salvage must not stop the gateway for weeks unasked, nor pay a lost write again unasked.

With --control there are only five, whose times stay apart."""
from lab import *

ahead = lambda hours: uuid.UUID(int=new_id().int + (hours * 3_600_000 << 80))
c, backup, control = Cluster(3).found(), ROOT / "backup", "--control" in sys.argv
lost = [ahead(k * (k + 1)) for k in range(1, 6 if control else 41)]
need(all(c.write(b"pay", id)["outcome"] == "committed" for id in lost), "a write did not commit")
c.fill(20)
c.must("backup", backup)
oldest = min(f for f in (backup / "records").rglob("*") if f.is_file())
c.fill(5)
c.must("trim", "--through", len(lost) + 20, "--yes")
c.must("backup", backup)
oldest.unlink()
barred = lambda ids: all(c.write(b"pay", id).get("reason") == "too_old" for id in ids)
works = lambda: c.write(b"new", ahead(1))["outcome"] == "committed"

if not control:
    for v in c:
        v.stop()
    shutil.rmtree(c[0].data)
    plain = c.weir("restore", backup, "--config", c[0].config, "--confirm-keys", "--confirm-members", "--salvage")
    insist(plain.returncode and "--accept-too-old" in plain.stderr, "a plain salvage said " + " ".join(line for line in plain.stdout.splitlines() if "Barred" in line)[:300] + plain.stderr)
    restore(c, backup, "--salvage", "--accept-doubles")
    want(works() and barred(lost[-7:]), "with --accept-doubles the gateway was stopped, or a lost ID outside the wide span committed again")
restore(c, backup, "--salvage", *["--accept-too-old"] * (not control))
want(barred(lost) and works() == control, "the salvage did not bar what it should")
c.must("backup", ROOT / "later")
restore(c, ROOT / "later")
want(barred(lost), "a restore after the salvage forgot its bars")
finish("each salvage barred what its flags said")
