"""Three validators share half a core, and 35,000 gateways that obey hints offer 50,000 single HTTP writes a second. What does not fit
must be refused at once, so that hardly any write times out. With --control they offer 1,000."""
from bench import *

RATE = 1000 if "--control" in sys.argv else 50_000
report = bench([{"name": "shops", "count": 35_000}], [phase("calm", 4, 1000), phase("flood", 6, RATE)], on=short_of_cores())
flood = report["phases"]["flood"]
figure = f"of {flood['attempts']:.0f} attempts a second, {flood['goodput']:.0f} committed, {flood['refused']:.0f} were refused and {flood['unknown']:.0f} timed out"
want(flood["unknown"] < flood["attempts"] / 20, figure)
finish(figure)
