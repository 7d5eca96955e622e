"""Two jobs have the same text, and the first ends in doubt. If the second exits with 0, its lines must have records of their own.

With --control the first job gets its answers.
"""
from lab import *

control = "--control" in sys.argv

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
text = "".join(f"fee 5.00 from acct-{i}\n" for i in range(10))
for name in "morning.txt", "noon.txt":
    (ROOT / name).write_text(text)
proxy = Proxy(cluster)
if not control:  # the requests arrive, and their answers are lost
    proxy.after = lambda path, *answer: None if path.startswith("/v1/write") else answer
first = cluster.weir("write", "--file", ROOT / "morning.txt", "--endpoint", proxy.url, "--wait", "2s")
need(first.returncode == (0 if control else 4), f"the first job exited with {first.returncode}: {first.stderr}")
before = len(records(cluster))
second = cluster.weir("write", "--file", ROOT / "noon.txt")
print(second.stderr + second.stdout, end="")
added = len(records(cluster)) - before
want(second.returncode or added == 10, f"a second job, from another file, exited with 0 and added {added} records for its 10 lines")
finish(f"the second job exited with {second.returncode}, and added {added} records")
