"""Five validators are being upgraded, and the leader still runs 0.6.0. The hosts of the two upgraded ones reboot, and come back a moment apart.
They are a minority, so both must prove their disks and vote again (C5). The second stays unproved.

With --control the second host reboots only after the first is back."""
import cluster as library
from lab import *

library.WEIR = WEIR_0_6_0
c = Cluster(5).found()
need(c.whole(), "the cluster did not become whole")
c.fill(5)
leader = c.leader()
first, second = [v for v in c if v is not leader][:2]
library.WEIR = WEIR
back = lambda v, seconds=30: wait(lambda: v.status().get("phase") == "follower" and v.ready(), seconds)


def cut(v):
    v.stop()
    shutil.rmtree(f"/dev/shm/{v.name}")


for v in first, second:
    v.stop(signal.SIGTERM)
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
    v.start()
    need(back(v) and c.whole(), f"{v.name} did not come back from its upgrade")
load = Load(c, [leader], pause=0.1)
cut(first)
"--control" in sys.argv or cut(second)
first.start()
need(back(first), f"{first.name} did not come back from its reboot")
time.sleep(2)
"--control" in sys.argv and cut(second)
second.start()
proved = back(second, 40)
print(c.weir("status", "--endpoint", first.url).stdout)
want(proved, f"40 s after its reboot {second.name} has no vote, though the others commit; it says: {second.status().get('waiting')}")
need_luck(c.leader() is leader, "the leader changed")
if not proved:
    second.stop(signal.SIGTERM), second.start()
    print("a restart mends it:", bool(back(second, 5)))
    c.weir("leader", "move", first.name)
    print("an upgraded leader mends it:", bool(back(second, 10)))
finish("both came back")
