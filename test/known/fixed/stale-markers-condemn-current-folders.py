"""Two of three volumes move to other hosts, and later each disk is replaced, one at a time. Then both validators stop cleanly and move back
to their first hosts, which have not rebooted. Every folder is the newest, so the cluster must resume.
--control: they move to hosts that have never run them."""
from lab import *

c = Cluster(3)


def move(v, host):
    v.configure(runtime_dir=f"/dev/shm/{host}-{v.name}")


for v in c:
    move(v, "first")
c.found()
need(c.whole(), "the cluster did not become whole")
c.fill(300)
for v in c[:2]:
    v.stop(signal.SIGTERM)
    move(v, "second")
    v.start()
    need(wait(v.ready, 20) and c.whole(), f"{v.name} did not come back on its second host")
    v.stop(signal.SIGTERM)
    shutil.rmtree(v.data)
    v.start()
    need(wait(v.ready, 20) and c.whole(), f"{v.name} did not rejoin")
c.fill(20)

for v in c[:2]:
    v.stop(signal.SIGTERM)
    move(v, "third" if "--control" in sys.argv else "first")
for v in c[:2]:
    v.start()
if not want(c.write(seconds=30)["outcome"] == "committed", "no write committed for 30 s, with every voter running on its newest folder"):
    misses.append(f"v3 says: {c[2].status().get('waiting')}")
    for v in c:
        v.stop(signal.SIGTERM)
        move(v, "rebooted")
    for v in c:
        v.start()
    misses.append(f"after a reboot of all three, a write is {c.write(seconds=15)['outcome']}")
finish("the cluster resumed")
