"""A cluster of 0.6.0 is upgraded while one of its three voters is down. No start may count as a reboot, since the others would then wait for the third.

With --control the first start does follow a reboot, and the check must fail."""
import cluster as library
from lab import *

library.WEIR = WEIR_0_6_0
c = Cluster(3).found()
need(c.whole(), "the cluster did not become whole")
c.fill(5)
down, running = c[2], c[:2]
down.stop()
library.WEIR = WEIR
for v, how in (running[0], signal.SIGTERM), (running[1], signal.SIGKILL), (down, None):
    how and v.stop(how)
    if "--control" in sys.argv:
        v.configure(runtime_dir="/dev/shm/rebooted")
    v.log.write_text("")
    v.start()
    want(c.write(among=[v])["outcome"] == "committed", f"no write committed after {v.name} was upgraded: {v.status().get('waiting')}")
    want("is unproved" not in v.log.read_text(), f"the start of {v.name} counted as a reboot")
want(c.whole() and len(records(c)) == 8, "the upgraded cluster is not whole, or lacks records")
finish("every start found its marker")
