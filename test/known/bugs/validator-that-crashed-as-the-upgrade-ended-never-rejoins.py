"""A validator hangs and crashes just as the upgrade from 0.6.0 ends. While it is down, the cluster grows and trims. It comes back on its own intact folder,
with its marker, and never catches up: it asks to be emptied by hand. The guarantees say that any validator may pause or crash. A crash just after it has
reported level 6 can do the same, since a restart forgets the last commit.

The cause is that state.MayHaveForked goes by the state's level alone, though the marker shows that the folder is no snapshot.
With --control the upgrade ends, and a few writes come, before the crash."""
import cluster as library
from lab import *

library.WEIR = WEIR_0_6_0
c = Cluster(3, lab={"segment_bytes": 1 << 16}).found()
need(c.whole(), "the cluster did not become whole")
c.fill(5)
library.WEIR = WEIR
for v in c:
    v.stop(signal.SIGTERM)
    v.start()
    need(wait(v.ready, 20) and c.whole(), f"{v.name} was not upgraded")
leader = c.leader()
away = next(v for v in c if v is not leader)
if "--control" in sys.argv:
    need(wait(lambda: c.weir("upgrade", "finish").returncode == 0, 30, 0.5), "the log was not upgraded")
    c.fill(10)
    need(c.whole(), "the cluster did not become whole")
else:
    away.process.send_signal(signal.SIGSTOP)
    need_pace(c.weir("upgrade", "finish", f"--endpoint={leader.url}").returncode == 0, "the leader saw the pause before the upgrade ended")
away.stop()

for name in "v4", "v5":
    c.append(v := Validator(c, name, next(ports)))
    c.must("init", "--dir", c.folder, "--add", f"{name}=127.0.0.1:{v.port}")
    v.configure(lab=c.lab)
    v.start()
    c.must("validator", "add", name, f"127.0.0.1:{v.port + 2}")
grow(c)
running = [v for v in c if v is not away]
need(wait(lambda: all(v.ready() for v in running), 30), "the newcomers did not catch up")


def trim():
    """Whether no running validator has the file that it had at the growth any more."""
    for _ in range(40):
        need((answer := c.write(os.urandom(4000), among=running))["outcome"] == "committed", "a write failed")
    c.must("trim", "--through", answer["position"] - 1, "--yes")
    return wait(lambda: not any(first.exists() for first in firsts), 5)


firsts = [sorted(v.data.glob("log-segment-*"))[-1] for v in running]
need(wait(trim, 60), f"the trims left {[str(first) for first in firsts if first.exists()]}")

away.start()
stuck = lambda: "start with an empty one" in (away.status().get("waiting") or "")
need(wait(lambda: stuck() or c.whole(0), 60), f"{away.name} neither caught up nor said why")
want(c.whole(15), f"{away.name} came back intact, and does not catch up: {away.status().get('waiting')}")
finish(f"{away.name} caught up")
