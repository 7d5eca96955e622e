"""A profile has no log_id, and its addresses now lead to another cluster that knows the same key. A write must not be reported as committed.

With --control the profile keeps the log_id that `weir found` put there.
"""
from lab import *

control = "--control" in sys.argv

ours, other = Cluster(1).found(), Cluster(1, name="b").found()
profile = yaml.safe_load(ours.profile.read_text())
control or profile.pop("log_id")
ours.profile.write_text(yaml.safe_dump(profile | {"endpoints": [other[0].url]}))
done = ours.weir("write", "sale-1", "--wait", "3s")
want(done.returncode, f"weir write exited with 0 ({done.stdout.split(',')[0]}), and the record is in the other cluster's log: {list(times_in_log(other))}")
finish(f"weir write exited with {done.returncode}")
