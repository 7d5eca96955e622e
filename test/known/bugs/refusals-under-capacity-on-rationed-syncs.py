"""The disks are fast, but allow only 33 syncs a second. The load jumps to 60% of what they take, and none of it may be refused.
It is tried three times, since it depends on timing. With --control syncs are not rationed."""
from bench import *

DISK, refused = {"sync": "2ms", "mib_per_s": 100} | ({} if "--control" in sys.argv else {"syncs_per_s": 33}), []
for seed in 1, 2, 3:
    report = bench([{"name": "shops", "count": 500, "payload_bytes": 8000}], [phase("calm", 5, 700), phase("busy", 4, 7500)], seed=seed,
                   cluster={"validators": 3, "disk": DISK})
    refused.append(round(report["phases"]["busy"]["refused"] * 4))
figure = f"of 30,000 writes that came at 60 MB a second, to disks that take 100, three runs refused {refused}"
want(max(refused) < 100, figure)
finish(figure)
