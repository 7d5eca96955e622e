"""A gateway's only outbox is upgraded from 0.4.0 as the changelog says, ahead of the validators. One sale is created while it is stopped.
The caller sends that sale and a later one in one POST, and repeats it after a 503. It must get an end, and the later sale must be payable.

With --control the first sale is created after the start. With --old the outbox is upgraded to 0.5.0."""
from lab import *
import cluster as library

library.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
box = Outbox(cluster)
need(box.start(program=WEIR_0_4_0) and box.put("sale-1", query="?wait=20s", timeout=30)[0] == 200, "the old outbox paid nothing")
box.stop(signal.SIGTERM)


def sale(reference):
    time.sleep(1.1)
    return {"reference": reference, "created": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), "payload": base64.b64encode(reference.encode()).decode()}


sales = [] if "--control" in sys.argv else [sale("sale-2")]
need(box.start("--old-outboxes-stopped", program=WEIR_0_5_0 if "--old" in sys.argv else WEIR), "the upgraded outbox did not start")
sales = (sales or [sale("sale-2")]) + [sale("sale-3")]
answers = []
wait(lambda: answers.append(box.call("POST", "/v1/outbox?wait=5s", json.dumps({"transfers": sales}))) or answers[-1][0] not in (0, 202, 503), 40, 1)
code, answer = answers[-1]
want(code not in (202, 503), f"after 40 s and {len(answers)} tries the POST still gets {answer}; the log holds {list(times_in_log(cluster))}, and the outbox's problems are {box.status()['problems']}")
need(code in (200, 202, 410, 503), f"the POST got {code} {answer}")
finish(f"the POST got {code}, and the log holds {list(times_in_log(cluster))}")
