"""The markers of three running validators are deleted, as systemd's RemoveIPC does at their user's last logout. A while later one is down and another is
restarted cleanly. No host has rebooted, and the process knew its marker to the end, so the two must commit.

With --control the markers are not deleted."""
from lab import *

c = Cluster(3).found()
need(c.whole(), "the cluster did not become whole")
need(markers := list(pathlib.Path("/dev/shm").iterdir()), "there is no marker in shared memory")
for path in [] if "--control" in sys.argv else markers:
    shutil.rmtree(path) if path.is_dir() else path.unlink()
c.fill(5)
time.sleep(15)
v1, v2, v3 = c
v3.stop()
v1.stop(signal.SIGTERM)
v1.start()
want(c.write(among=[v1, v2], seconds=20)["outcome"] == "committed", f"nothing committed for 20 s: {v1.status().get('waiting')}")
finish("the two went on")
