"""Under 0.5.0, files are made for v4, which never runs. v5 is made and added instead, so its configuration lists v4. The cluster is upgraded, and later loses power.
Every voter comes back with its disk intact, so writes must resume.
--control: no files are made for v4. --old: no upgrade. --at-once: the new release first runs after the power cut."""
import cluster as library
from lab import *

library.WEIR = WEIR_0_5_0
c = Cluster(3).found()
need(c.whole(), "the cluster did not become whole")
v4, v5 = (Validator(c, name, next(ports)) for name in ("v4", "v5"))
for v in [v5] if "--control" in sys.argv else [v4, v5]:
    c.must("init", "--dir", c.folder, "--add", f"{v.name}=127.0.0.1:{v.port}")
v5.start()
c.must("validator", "add", "v5", f"127.0.0.1:{v5.port + 2}")
c.append(v5)
need(c.whole(), "v5 got no vote")

if "--at-once" in sys.argv:
    library.WEIR = WEIR
elif "--old" not in sys.argv:
    library.WEIR = WEIR
    for v in c:
        v.stop(signal.SIGTERM)
    for v in c:
        v.start()
    need(c.whole(), "the cluster did not come back")
c.fill(5)
for v in c:
    v.stop()
for path in pathlib.Path("/dev/shm").iterdir():
    shutil.rmtree(path) if path.is_dir() else path.unlink()
for v in c:
    v.start()
want(c.write(seconds=30)["outcome"] == "committed", f"no write committed for 30 s with every voter running: {c[0].status().get('waiting')}")
finish("the cluster resumed")
