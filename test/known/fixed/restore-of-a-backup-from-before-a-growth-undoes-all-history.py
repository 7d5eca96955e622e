"""After a growth, a restore of the last backup must not tell a reader to undo its whole history, which a trimmed log cannot give back.
Here the backup holds every record, so the restore loses nothing.

A cursor names the growth's epoch, and the restored log has never heard of that. --control leaves out the growth."""
from lab import *

c = Cluster(3, lab={"segment_bytes": 1 << 16}).found()
need(c.whole(), "the cluster did not become whole")
c.must("consumer", "add", "books")
c.fill(60)
c.must("backup", ROOT / "backup")
c.must("trim", "--through", 40, "--yes")
c.fill(10)
c.must("backup", ROOT / "backup")
if "--control" not in sys.argv:
    for name in "v4", "v5":
        c.append(v := Validator(c, name, next(ports)))
        c.must("init", "--dir", c.folder, "--add", f"{name}=127.0.0.1:{v.port}")
        v.start()
        c.must("validator", "add", name, f"127.0.0.1:{v.port + 2}")
    grow(c)
    need(c.whole(60), "the newcomers got no votes")
before = records(c)
need(cursor := wait(lambda: (a := c[0].call("/v1/records?from=0&limit=1000"))[0] == 200 and a[1]["cursor"], 60), "v1 gave no cursor")
for v in c[3:]:
    v.stop()
del c[3:]
for v in c:
    v.configure(peers={p.name: f"127.0.0.1:{p.port + 2}" for p in c})
restore(c, ROOT / "backup")
facts = lambda found: [(r["position"], r["id"]) for r in found]
need(facts(records(c)) == facts(before) and before[-1]["position"] == 70, "the restore lost records")
code, answer = wait(lambda: (a := c[0].call("/v1/records?cursor=" + cursor))[0] in (200, 409) and a, 20)
if code != 200:
    after = c[0].call("/v1/records?cursor=" + answer["cursor"])[1]
    want(False, f"the restored log holds all 70 positions unchanged, but a reader is told to undo all after {answer['kept_through']}, "
                f"and to go on from there gives {after.get('reason') or 'records'}")
finish("the reader went on")
