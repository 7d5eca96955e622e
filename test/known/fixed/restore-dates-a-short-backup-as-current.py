"""A gateway is revoked, and a later run of `weir backup` stops short for lack of room. A restore must not date that backup after the revocation, which it lacks.

With --control the backup's disk is large enough."""
from lab import *
import calendar, re

cluster = Cluster(3).found()
backup = small_disk(ROOT / "disk", 64 if "--control" in sys.argv else 16) / "backup"
cluster.fill(5)
cluster.must("backup", backup)
cluster.fill(200, 100 << 10)
cluster.must("gateway", "revoke", "shop")
revoked = time.time()
time.sleep(3)
print(cluster.weir("backup", backup).stderr)

said = cluster.must("restore", backup, "--drill", ROOT / "drill")
print(said)
dated = calendar.timegm(time.strptime(re.search(r"Backup of +(\S+)", said)[1], "%Y-%m-%dT%H:%M:%SZ"))
if dated <= revoked:
    finish("the restore dates the backup before the revocation")
restore(cluster, backup)  # with --confirm-keys, since no key has been removed since that date
answer = cluster.write(b"after the revocation")
want(answer["outcome"] != "committed", f"the restore dates the backup {dated - revoked:.0f} s after a revocation that it lacks, and the revoked key commits at position {answer.get('position')} of what were 205")
finish(f"the revoked key gets {answer.get('reason')}")
