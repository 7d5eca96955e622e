"""A backup holds every record. The cluster grows, and has a power cut. A restore of that backup then tells a reader to undo its whole history.

The cursor names an epoch and a stretch that both began after the backup. --control leaves out the power cut."""
from lab import *

c = Cluster(3, lab={"segment_bytes": 1 << 16})
for v in c:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
c.found()
need(c.whole(), "the cluster did not become whole")
c.must("consumer", "add", "books")
c.fill(60)
c.must("backup", ROOT / "backup")
c.must("trim", "--through", 40, "--yes")
c.fill(10)
c.must("backup", ROOT / "backup")
for name in "v4", "v5":
    c.append(v := Validator(c, name, next(ports)))
    c.must("init", "--dir", c.folder, "--add", f"{name}=127.0.0.1:{v.port}")
    v.configure(runtime_dir=f"/dev/shm/{name}")
    v.start()
    c.must("validator", "add", name, f"127.0.0.1:{v.port + 2}")
grow(c)
need(c.whole(60), "the newcomers got no votes")
if "--control" not in sys.argv:
    for v in c:
        v.stop()
        shutil.rmtree(f"/dev/shm/{v.name}")
    for v in c:
        v.start()
    need(c.whole(60), "the five did not come back")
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
