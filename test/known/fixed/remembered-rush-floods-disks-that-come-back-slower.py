"""Every validator is killed in a rush, and the disks come back far slower, as cold or rebuilding volumes do. The new leader trusts the capacity in the file
`rush`, and takes many seconds' work at once, so writes time out and light gateways are shut out. A start without that file refuses the excess at once.

With --control the files are removed before the start. With --move the lead moves once before the rush returns."""
from rush import *

OUT, BACK, END = 12, 19, 30
cluster = found(Cluster(3, lab={"sync": "2ms", "mib_per_s": 11}))
heavy = {"mode": "obey", "count": 100, "size": 2000, "batch": 8, "window": 8}
rush = Rush(cluster, [heavy | {"name": "before", "to": OUT}, heavy | {"name": "after", "from": BACK, "to": END},
                      {"name": "light", "mode": "once", "count": 50, "rate": 1, "size": 160, "window": 8, "from": BACK - 3, "to": END}])
rush.at(OUT - 0.5)
for v in cluster:
    v.process.send_signal(signal.SIGSTOP)
for v in cluster:
    v.stop()
    v.configure(lab={"sync": "10ms", "mib_per_s": 0.4})
    if "--control" in sys.argv:
        (v.data / "rush").unlink(missing_ok=True)
for v in cluster:
    v.start()
leader = cluster.leader()
if "--move" in sys.argv:
    need(cluster.whole(), "the cluster did not become whole")
    cluster.must("leader", "move", next(v.name for v in cluster if v is not leader))
need_luck(rush.now() < BACK - 3, "the cluster came back late")  # a start syncs whatever the kill has left unsynced, on the slow disk
rush.report()
after, light = rush.total("after"), rush.total("light", BACK, BACK + 6)
figure = (f"{after['timed_out']:.0f} writes timed out, the slowest answer took {after['slowest']:.1f} s, "
          f"and light gateways got {light['committed']:.0f} of {light['sent']:.0f} in over the first 6 s")
want(not after["timed_out"] and after["slowest"] < 4, figure)
finish(figure)
