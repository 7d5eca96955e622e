"""A rush of twice what the disks take. The status may count what waits at the gateways half a second late, so in each second it
must show at least what waited a second earlier, less a tenth. With --control the same is judged from the tenth second on."""
from bench import *

CALM = 4
report = bench([{"name": "shops", "count": 1000, "zipf": 0.9, "payload_bytes": 900}], [phase("calm", CALM, 500), phase("rush", 16, 2200)],
               cluster={"validators": 3, "disk": {"sync": "2ms", "mib_per_s": 1}})
first = CALM + (10 if "--control" in sys.argv else 1)
seconds = report["seconds"]
pairs = [((seconds[i].get("reported") or {}).get("waiting", 0), seconds[i - 1]["outboxes"]) for i in range(first, first + 5)]
figure = f"in five seconds of a rush the status counted {[shown for shown, _ in pairs]}, where {[true for _, true in pairs]} writes had waited a second earlier"
want(all(shown >= 0.9 * true for shown, true in pairs if true > 500), figure)
finish(figure)
