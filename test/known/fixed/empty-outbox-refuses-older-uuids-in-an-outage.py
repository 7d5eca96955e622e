"""A gateway names its sales by UUIDs in the usual spelling. During an outage it starts an outbox on an empty folder, and hands it a sale from
a moment before. The outbox must take and hold it. With --control the sale is from after its start."""
from lab import *

c = Cluster(1).found()
c[0].stop()
sale, box = str(new_id()), Outbox(c)
need(box.start(), f"the outbox did not start: {box.last_words()}")
if "--control" in sys.argv:
    sale = str(new_id())
link = http.client.HTTPConnection("127.0.0.1", box.port, timeout=20)
link.request("PUT", f"/v1/outbox/{sale}", "pay", {"Authorization": "Bearer " + box.token})
code, answer = receive(link)
want(code == 202, f"in an outage, an empty outbox answered {code}: {answer}")
finish("the outbox held the sale")
