"""Three validators share half a core, and take 1,000 genuine writes a second. Then 50,000 a second come with wrong signatures,
on the same connections, as through a proxy. Half of the genuine ones must still commit. With --control there are no forgeries."""
from bench import *

FORGED = 0 if "--control" in sys.argv else 50
report = bench([{"name": "shops", "count": 1000}, {"name": "forgers", "count": 1000, "retry": "none", "share": 0, "bad_signatures": 0.9999}],  # at 1 they get their own
               [phase("calm", 6, 1000)] + [phase(name, 8, 1000 * (1 + FORGED), shops=1, forgers=FORGED) for name in ("onset", "flood")], on=short_of_cores())
before, after = (report["phases"][name]["groups"]["shops"]["goodput"] for name in ("calm", "flood"))
figure = f"of 1,000 genuine writes a second, {before:.0f} committed at first, and {after:.0f} beside {FORGED * 1000} forgeries a second"
want(after > before / 2, figure)
finish(figure)
