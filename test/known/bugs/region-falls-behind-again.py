"""In a rush at a quarter of the peak, the near region loses power for 3 s. Once its voters are current again, they must stay so.
With --control the power stays on. It takes 1.3 minutes."""
from bench import *

report = bench([{"name": "wallets", "count": 2, "outboxes": 24, "ordered": True, "batch": 1000}], [phase("rush", 65, 270_000)], interface="grpc",
               cluster={"validators": 9, "disk": {"sync": "2ms", "mib_per_s": 31}, "retain_mib": 768, "remember_ids": 0,
                        "regions": {"home": 3, "near": 3, "far": 3}, "region_round_trips": {"home-near": "10ms", "home-far": "30ms", "near-far": "30ms"}},
               faults=[] if "--control" in sys.argv else [{"at": "8s", "do": "power_loss", "region": "near", "for": "3s"}])
later = list(itertools.dropwhile(lambda second: second.get("voters_behind"), report["seconds"][11:65]))
insist(later, "the region never became current")
behind = sum(bool(second.get("voters_behind")) for second in later)
figure = f"once current, voters were behind in {behind} of {len(later)} seconds, by up to {max(second.get('follower_lag', 0) for second in later)} records"
want(behind < 3, figure)
finish(figure)
