"""Three validators share half a core. Four gateways offer a load that the cluster takes whole, and 2,000 others flood it for 10 s.
From 3 s after the flood, none of that load may be refused. With --control there is no flood."""
from bench import *

LOAD = {"shops": 1, "flood": 0}
report = bench([{"name": "shops", "count": 4, "retry": "none"}, {"name": "flood", "count": 2000, "retry": "none", "share": 0}],
               [phase("start", 3, 600, **LOAD), phase("before", 4, 600, **LOAD),
                phase("flood", 10, 600, **LOAD) if "--control" in sys.argv else phase("flood", 10, 24_000, shops=1, flood=39),
                phase("grace", 3, 600, **LOAD), phase("after", 4, 600, **LOAD)], on=short_of_cores())
before, after = (report["phases"][name]["refused"] for name in ("before", "after"))
figure = f"of 600 writes a second, {before:.0f} were refused at first, and {after:.0f} from 3 to 7 s after the flood"
want(after < before + 30, figure)
finish(figure)
