"""A follower is still catching up in a rush when all lose power. All come back, and must
commit within 5 s of their return. With --control that follower was never behind. With --faster the disks take 4 MiB/s in place of 2,
which leaves no margin. It takes 80 s."""
from bench import *

report = bench([{"name": "shops", "count": 200, "payload_bytes": 4000, "retry": "none"}], [phase("rush", 35, 1500), phase("after", 16, 100)],
               cluster={"validators": 3, "disk": {"sync": "2ms", "mib_per_s": 4 if "--faster" in sys.argv else 2}},
               faults=[{"at": "0s", "do": "move_leader", "nodes": [1]}] + [{"at": "3s", "do": "kill", "nodes": [3], "for": "12s"}] * ("--control" not in sys.argv) + [
                   {"at": "35s", "do": "power_loss", "nodes": ["all"], "for": "1s"}])
after = report["seconds"][36:]
took = next((i for i, second in enumerate(after) if second["leader"]), len(after))
figure = f"three validators had no leader for {took} s after their power came back"
want(took <= 5, figure)
finish(figure)
