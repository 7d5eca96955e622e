"""In a rush of random IDs, some gateways resend old writes, until the disk has no time for more lookups. The other gateways send only new
writes, and none of those may get lookups_busy. With --control nothing is resent."""
from bench import *

BANKS = {"count": 200, "ids": "random", "payload_bytes": 750, "batch": 100, "retry": "none"}
STORM = {} if "--control" in sys.argv else {"resend": {"fraction": 0.5, "after": "16s"}, "lookups_per_s": 3000}
report = bench([BANKS | {"name": "new", "share": 4}, BANKS | STORM | {"name": "storm"}], [phase("warm", 16, 120_000), phase("cold", 15, 120_000)],
               interface="grpc", cluster={"validators": 1, "disk": {"sync": "2ms", "mib_per_s": 80}})
new = report["phases"]["cold"]["groups"]["new"]
busy = new.get("reasons", {}).get("lookups_busy", 0)
figure = f"{15 * busy:.0f} new writes got lookups_busy, while {15 * new['goodput']:.0f} committed"
want(busy == 0, figure)
finish(figure)
