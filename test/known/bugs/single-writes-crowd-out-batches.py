"""Three validators share half a core, and 20 light gateways send batches. Then 20 others flood them with single writes, and ignore hints.
The light ones must still commit nine tenths of theirs. With --control there is no flood."""
from bench import *

FLOOD = 0 if "--control" in sys.argv else 40
report = bench([{"name": "light", "count": 20, "batch": 100, "arrivals": {"every": "4s"}, "retry": "none"}, {"name": "flooders", "count": 20, "retry": "none", "share": 0}],
               [phase("calm", 2, 500), phase("flood", 12, 500 * (1 + FLOOD), light=1, flooders=FLOOD)], on=short_of_cores())
light, flooders = (report["phases"]["flood"]["groups"][name] for name in ("light", "flooders"))
figure = f"light gateways committed {light['goodput']:.0f} of {light['offered']:.0f} writes a second, and as many flooders {flooders['goodput']:.0f}"
want(light["goodput"] > 0.9 * light["offered"], figure)
finish(figure)
