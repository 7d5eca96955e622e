"""A log gets two million random IDs. Its disks then become slow, which stands for a longer log, and all lose power. Once there is a
leader again, a light load must commit. With --control the power stays on. It takes 80 s."""
from bench import *

report = bench([{"name": "shops", "count": 200, "payload_bytes": 16, "batch": 50, "retry": "none", "ids": "random"}],
               [phase("fill", 25, 90_000), phase("before", 5, 500), phase("after", 30, 500)], interface="grpc",
               cluster={"validators": 3, "disk": {"sync": "2ms", "mib_per_s": 40}},
               faults=[{"at": "29s", "do": "disk", "nodes": ["all"], "mib_per_s": 1}] +
                      [{"at": "30s", "do": "power_loss", "nodes": ["all"], "for": "1s"}] * ("--control" not in sys.argv))
refusing = sum(second.get("reasons", {}).get("lookups_busy", 0) > 250 for second in report["seconds"][30:])
figure = f"most of 500 new writes a second got lookups_busy for {refusing} s"
want(refusing <= 2, figure)
finish(figure)
