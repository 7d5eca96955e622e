"""An operator vouches for copies of a majority's folders that are not the newest. Writes must not be lost with no change of epoch.

With --control the copies are the newest.
"""
from lab import *

control = "--control" in sys.argv

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
moved = cluster[:2]


def stop_and_copy(copy):
    for v in cluster:
        v.stop()
    for v in moved if copy else []:
        shutil.copytree(v.data, v.folder / "copy")


cluster.fill(5)
stop_and_copy(not control)
for v in cluster:
    v.start()
need(cluster.whole(), "the cluster did not come back")
paid = [cluster.write(b"paid") for _ in range(20)]
stop_and_copy(control)
for v in moved:
    shutil.rmtree(v.data)
    (v.folder / "copy").rename(v.data)
    if (done := cluster.weir("vouch", "--config", v.config, "--yes")).returncode:
        need(not control and done.returncode != 2, done.stderr)
        finish("the vouch was refused")
    v.start()
other = cluster.write(b"other", among=moved)
lost = [answer for answer in paid if moved[0].call(f"/v1/lookup?gateway=shop&id={answer['id']}")[0] == 404]
want(not lost, f"{len(lost)} of {len(paid)} acknowledged writes are gone, position {other.get('position')} was given out twice, and the epoch is still {moved[0].call('/v1/info')[1]['epoch']}")
finish("every acknowledged write is in the log")
