"""A gateway names its sales by UUIDs in capitals, and an outbox of 0.6.0 pays one. Nobody declares the spelling, and the repeat
reaches a new outbox in small letters, as a database gives it back. The log holds the first payment, so the sale should be paid once.

With --control the spelling is declared."""
from lab import *

c = Cluster(1).found()
old, new, sale = Outbox(c, name="old"), Outbox(c, name="new"), str(new_id())


def put(box, reference):
    link = http.client.HTTPConnection("127.0.0.1", box.port, timeout=30)
    link.request("PUT", f"/v1/outbox/{reference}?wait=20s", sale, {"Authorization": "Bearer " + box.token})
    return receive(link)[0]


need(old.start(program=WEIR_0_6_0), "the old outbox did not start")
need(wait(lambda: put(old, sale.upper()) == 200, 60), f"the old outbox did not pay: {old.last_words()}")
old.stop(signal.SIGTERM)
if "--control" in sys.argv:
    c.must("gateway", "spelling", "shop", "capital-uuids")
need(new.start(), "the new outbox did not start")
need(code := wait(lambda: (got := put(new, sale)) not in (202, 503) and got, 60, 0.5), "the repeat had no final answer")
paid = times_in_log(c)[sale]
want(paid == 1, f"the repeat got {code}, and the sale is paid {paid} times")
finish(f"the repeat got {code}, and the sale is paid once")
