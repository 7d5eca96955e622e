"""One voter of three has syncs of 3 s, and the others 30 ms. After a power cut all three start again with their disks intact. They must elect a leader.
--control: all three are killed and started, and keep their markers."""
from lab import *

c = Cluster(3, lab={"sync": "30ms"})
for v in c:
    v.runtime = pathlib.Path("/dev/shm") / v.name
    v.configure(runtime_dir=str(v.runtime))
c.found()
need(c.whole(), "the cluster did not become whole")
c.fill(10)
quick, slow = c[:2], c[2]
slow.faults(sync_micros=3_000_000)
slow.configure(lab={"sync": "3s"})
need(c.write(among=quick)["outcome"] == "committed", "one slow disk stopped the writes")

for v in c:
    v.stop()
    if "--control" not in sys.argv:
        shutil.rmtree(v.runtime)
for v in c:
    v.start()
need(wait(lambda: slow.status().get("phase") in ("unproved", "follower", "leader"), 40), "the slow validator did not start")
began, term = time.monotonic(), quick[0].status().get("term")
answer = c.write(among=quick, seconds=70)
status = quick[0].status()
want(answer["outcome"] == "committed", f"no write committed in the 70 s after every voter was running ({answer.get('reason')}); the term rose from {term} to {status.get('term')}, "
     f"and the status names no voter: {status.get('waiting')}")
finish(f"a write committed {time.monotonic() - began:.1f} s after the slow voter was running")
