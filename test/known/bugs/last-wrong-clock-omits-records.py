"""Every clock is a day ahead for 70 s. Two are then put right, and the third validator, whose peers are far away, is at once asked
for the time in which records were written. It must give them, or fail. With --control it is asked five seconds later."""
import datetime
from lab import *

cluster = Cluster(3, lab={}).found()
now = lambda: datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
since = now()
cluster.fill(1)
for v in cluster:
    v.faults(clock_offset_seconds=86400)
time.sleep(66)
cluster.fill(10)
until = now()
for v in cluster[:2]:
    v.faults(delay_micros=100_000)
if "--control" in sys.argv:
    time.sleep(5)
code, page = cluster[2].call(f"/v1/records?since={since}&until={until}&min_position={max(cluster.acked.values())}")
found = len(page.get("records") or [])
figure = f"with two of three clocks right again, the third validator answered {code} with {found} of {len(cluster.acked)} records, and done is {page.get('done', False)}"
want(code != 200 or found == len(cluster.acked), figure)
finish(figure)
