"""The host has no inotify instance left, as on a crowded Kubernetes node. The folder holds 100,000 more files, which stand for some 4 TiB of log.
A lone write must still commit in under 25 ms.

Cause: with no watch, each sync lists the folder, to be sure that no file has left it (internal/storage/disk/watched.go).

With --control there is an instance left."""
from lab import *

c = Cluster(1)
v = c[0]
v.data = pathlib.Path("/dev/shm/data")  # so that no sync takes time
v.configure(data=str(v.data))
v.data.mkdir()
for n in range(100_000):
    (v.data / f"stands-for-a-segment-{n:08}").touch()
limit = 1 if "--control" in sys.argv else 0  # of a user namespace of its own, so the machine's limit stays as it is
limited = "unshare", "-Ur", "sh", "-c", f'echo {limit} > /proc/sys/user/max_inotify_instances && exec "$@"', "sh"
if subprocess.call([*limited, "true"]) != 0:
    finish("this host cannot tell, since it gives no user namespace a limit of its own")
v.start(*limited)
c.found().fill(5)
waits = []
for _ in range(41):
    began = time.monotonic()
    c.fill(1)
    waits.append((time.monotonic() - began) * 1000)
median = sorted(waits)[20]
want(median < 25, f"a lone write took {median:.0f} ms at the median")
finish(f"a lone write took {median:.1f} ms at the median")
