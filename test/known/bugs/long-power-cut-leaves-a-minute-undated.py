"""All machines lose power for two hours, and boot with their clocks right. The records that follow must have times.

The clocks are two hours behind before the cut, and a time namespace gives each machine its uptime. With --control they have been up for an hour."""
from lab import *

c = Cluster(3, lab={})
for v in c:
    v.start()
    need(wait(lambda: v.call("/v1/lab", {"clock_offset_seconds": -7200})[0] == 200, 20), f"{v.name} took no lab faults")
c.found()
need(c.whole() and wait(lambda: c.leader().status()["clock_agreed"], 90), "the clocks did not agree")
c.fill(1)
last = records(c)[-1]["time"]
need(last and last < time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() - 7000)), f"the last record before the cut is dated {last}")

for v in c:
    v.stop()
uptime = 3600 if "--control" in sys.argv else 10
for v in c:
    v.start("unshare", "--time", f"--boottime={uptime - int(time.clock_gettime(time.CLOCK_BOOTTIME))}", "--fork", "--kill-child")
need(c.whole(), f"the cluster did not come back: {c[0].last_words()}")
for _ in range(10):
    time.sleep(1)
    c.fill(1)
undated = sum(not r["time"] for r in records(c))
want(not undated, f"{undated} of the 10 records in the first seconds after the power cut have no time")
finish("every record had its time")
