"""An empty outbox takes three sales in capitals in an outage, at a gateway whose spelling is declared as usual. It then refuses a PUT of one and
a DELETE of another with 400. When capitals are declared, only the third may be paid."""
from lab import *

c = Cluster(1).found()
c.must("gateway", "spelling", "shop", "usual")
box = Outbox(c, "--check-every", "1s")
c[0].stop(signal.SIGTERM)
put, cancelled, unanswered = sales = [str(uuid.uuid4()).upper() for _ in range(3)]
need(box.start() and all(box.put(sale)[0] == 202 for sale in sales), f"the outbox did not take the sales: {box.last_words()}")
c[0].start()
need(c.whole() and wait(lambda: box.status().get("lost") == 3, 40), "the sales did not become lost")
need([box.put(put)[0], box.cancel(cancelled)[0]] == [400, 400], "the requests were not refused")
c.must("gateway", "spelling", "shop", "capital-uuids")
need(wait(lambda: times_in_log(c)[unanswered], 40, 0.5), "the third sale was not paid")
paid = [sale for sale in (put, cancelled) if times_in_log(c)[sale]]
want(not paid, f"{len(paid)} sales were paid after their callers had got 400")
finish("no refused sale was paid")
