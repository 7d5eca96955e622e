"""An outbox drains into an idle log whose max_backlog leaves each validator 40 writes, with syncs of 20 ms. It must get at least
half of the rate that those allow.

With --control the bound is the default."""
from lab import *

cluster = Cluster(3, lab={"sync": "20ms"}).found(*([] if "--control" in sys.argv else ["--max-backlog", "120"]))
outbox = Outbox(cluster)
need(outbox.start("--endpoint", cluster[0].url + "/nowhere"), f"the outbox did not start: {outbox.last_words()}")
outbox.put_all("sale", 4000, 32)
outbox.stop()
need(outbox.start(), f"the outbox did not start again: {outbox.last_words()}")
began = time.monotonic()
outbox.drained(8)
rate, allowed = outbox.status()["committed"] / (time.monotonic() - began), 40 / 0.040  # a write waits for two syncs at most
want(rate >= allowed / 2, f"it drained {rate:.0f} a second, where the bound allows {allowed:.0f}")
finish(f"it drained {rate:.0f} a second")
