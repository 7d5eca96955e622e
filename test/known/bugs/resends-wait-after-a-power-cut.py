"""All validators lose power in a rush. Gateways then send again some writes that were acknowledged 15 s earlier. From 5 s after the
validators' return those must be answered at once. With --control the power stays on."""
from bench import *

report = bench([{"name": "shops", "count": 200, "batch": 20, "resend": {"fraction": 0.004, "after": "15s"}}],
               [phase("before", 22, 20_000), phase("outage", 7, 20_000), phase("after", 8, 20_000)], interface="grpc",
               cluster={"validators": 3, "disk": {"sync": "2ms", "mib_per_s": 4}},
               faults=[] if "--control" in sys.argv else [{"at": "22s", "do": "power_loss", "nodes": ["all"], "for": "2s"}])
before, after = (report["phases"][name]["groups"]["shops"] for name in ("before", "after"))
busy = after.get("reasons", {}).get("lookups_busy", 0)
figure = (f"from second 29, {busy:.0f} attempts a second got lookups_busy, and {after.get('resends') or 0:.0f} resends were answered, "
          f"at a p99 of {after.get('resend_p99_ms')} ms against {before.get('resend_p99_ms')} before")
want(busy < 1, figure)
finish(figure)
