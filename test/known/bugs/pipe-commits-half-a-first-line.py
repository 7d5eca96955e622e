"""A pipe's writer is killed in the middle of its first line. That fragment must not commit.

With --control it is killed in its second line.
"""
from lab import *

control = "--control" in sys.argv

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
sent = "pay acct-16 80.00\n" * control + "pay acct-17 12"  # of "pay acct-17 1250.00\n"
writer = spawn("sh", "-c", 'printf %s "$1"; kill -9 $$', "sh", sent, stdout=subprocess.PIPE)
done = subprocess.run([WEIR, "write"], stdin=writer.stdout, env=cluster.env, capture_output=True, text=True)
print(done.stderr + done.stdout, end="")
want(not times_in_log(cluster)["pay acct-17 12"], f"weir write exited with {done.returncode} and committed 'pay acct-17 12', the start of the line 'pay acct-17 1250.00'")
finish(f"weir write exited with {done.returncode}, and the fragment is not in the log")
