"""A gateway names its sales by UUIDs in capitals, and its database gives them back in small letters. Its spelling is declared once, and no outbox
is told of it. Each sale must be paid once. A replica sees the repeat of a paid sale before any other request, and, after its folder is lost,
the repeat of a sale that still waits at the first outbox. With --control the spelling is declared before the replica starts, and otherwise after."""
from lab import *

c = Cluster(1).found()


def started(box):
    need(box.start(), f"an outbox did not start: {box.last_words()}")
    return box


def replica(name):
    return started(Outbox(c, name=name))


def put(box, reference, query="?wait=10s"):
    link = http.client.HTTPConnection("127.0.0.1", box.port, timeout=20)
    link.request("PUT", f"/v1/outbox/{reference}{query}", reference.lower(), {"Authorization": "Bearer " + box.token})
    return receive(link)[0]


def declare():
    c.must("gateway", "spelling", "shop", "capital-uuids")


if "--control" in sys.argv:
    declare()
second = replica("running")
time.sleep(0.5)
declare()
first = started(Outbox(c))
sale = str(new_id())
need(put(first, sale.upper()) == 200, f"the first outbox did not pay: {first.last_words()}")
code = put(second, sale)
want(times_in_log(c)[sale] == 1, f"a running, empty replica answered a repeat with {code}, and the sale was paid {times_in_log(c)[sale]} times")

second.stop()
c[0].stop(signal.SIGTERM)
sale = str(new_id())
need(put(first, sale.upper(), "") == 202, f"the first outbox did not take a sale in an outage: {first.last_words()}")
first.stop(signal.SIGTERM)
c[0].start()
need(c.whole(), "the validator did not come back")
code = put(replica("empty"), sale)
need(started(first).drained(), f"the first outbox did not send its backlog: {first.last_words()}")
want(times_in_log(c)[sale] == 1, f"a replica answered {code} for a sale that waited at the other outbox, and it was paid {times_in_log(c)[sale]} times")
finish("each sale was paid once")
