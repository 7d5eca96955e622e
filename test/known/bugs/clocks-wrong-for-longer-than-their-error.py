"""Every clock is 15 s behind for 40 s, and is then put right. A read from the middle of that spell must hold all that was written
from then on, or fail. With --control the clocks are right."""
import datetime
from lab import *

cluster = Cluster(3, lab={}).found()


def write_for(seconds, offset):
    for v in cluster:
        v.faults(clock_offset_seconds=offset)
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        cluster.fill(1)
        time.sleep(0.5)


BEHIND = 0 if "--control" in sys.argv else 15
write_for(2, 0)
write_for(20, -BEHIND)
since, earlier = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ"), set(cluster.acked)
write_for(20, -BEHIND)
write_for(4, 0)

read = cluster.weir("read", "--json", "--since", since)
written = set(cluster.acked) - earlier
missed = written - {json.loads(line)["id"] for line in read.stdout.splitlines()}
figure = f"with all clocks right again, `weir read --since` exited with {read.returncode}, and left out {len(missed)} of the {len(written)} records written since then"
want(read.returncode != 0 or not missed, figure)
finish(figure)
