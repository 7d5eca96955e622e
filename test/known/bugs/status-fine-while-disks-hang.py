"""`weir status` exits with 3 while no writes are taken, and says why a validator is behind.

The disks of both followers of three hang, under a light load. Nothing commits.
--control: the same two validators are paused instead."""
from lab import *

control = "--control" in sys.argv
cluster = Cluster(3, lab={}).found()
need(cluster.whole(), "the cluster did not come up")
leader = cluster.leader()
load = Load(cluster, [leader])
time.sleep(2)
for v in cluster:
    if v is not leader:
        v.process.send_signal(signal.SIGSTOP) if control else v.faults(sync_micros=3600 * 10**6)
time.sleep(40)
status = cluster.weir("status")
silent = time.monotonic() - load.times[-1]
print(status.stdout, "the last writes:", leader.write(timeout=10), sep="\n")
need(silent > 35, "writes went on committing")
insist(status.returncode == 3, f"no write has committed for {silent:.0f} s, and `weir status` exits with {status.returncode}, says "
     f"{status.stdout.splitlines()[0][11:]!r}, and shows {status.stdout.count(' current')} of 3 validators as current")
finish("the status says that no writes are taken")
