"""After wrong clocks are put right, "a read of today finds what was written today" (searching: Wrong clocks).

All clocks go a day behind for about 70 s, while writes go on, and are put right. The log is then read by time.
With --two-steps they are put right by way of one hour behind, and writes go on afterwards; that takes three minutes.
With --control, one more write commits between the correction and the read."""
import datetime
from lab import *

two_steps = "--two-steps" in sys.argv
cluster = Cluster(3, lab={}).found()
since = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def set_clocks(offset):
    for v in cluster:
        v.faults(clock_offset_seconds=offset)
    time.sleep(3)


def write_until_dated(count):
    while count:
        answer = cluster.write()
        need(answer["outcome"] == "committed", f"a plain write got {answer}")
        count -= bool(cluster[0].call(f"/v1/records?from={answer['position']}&limit=1")[1]["records"][0]["time"])
        time.sleep(1)


write_until_dated(3)
for offset in [-86400, -3600] if two_steps else [-86400]:
    set_clocks(offset)
    write_until_dated(3)
set_clocks(0)
if two_steps or "--control" in sys.argv:
    write_until_dated(1)
time.sleep(5)

read = cluster.weir("read", "--json", "--since", since)
found = len(read.stdout.splitlines())
want(read.returncode != 0 or found == len(cluster.acked),
     f"with all clocks right again, `weir read --since` exited with 0 and gave {found} of the {len(cluster.acked)} records written since then")
finish(f"`weir read --since` exited with {read.returncode}, and gave {found} of {len(cluster.acked)} records")
