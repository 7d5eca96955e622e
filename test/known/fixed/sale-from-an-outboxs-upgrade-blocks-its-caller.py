"""A gateway's only outbox is upgraded from 0.4.0 as the changelog says, with the validators. One sale is created while it is stopped.
The caller sends that sale and a later one in one POST, and repeats it after a 503. It must get an end, and the later sale must be payable.

With --control the first sale is created after the start."""
from lab import *
import cluster as library

library.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
box = Outbox(cluster)
need(box.start(program=WEIR_0_4_0) and box.put("sale-1", query="?wait=20s", timeout=30)[0] == 200, "the old outbox paid nothing")


def sale(reference):
    time.sleep(1.1)
    return {"reference": reference, "created": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), "payload": base64.b64encode(reference.encode()).decode()}


sales = [] if "--control" in sys.argv else [sale("sale-2")]
upgrade_offline(cluster, box)
need(box.start(), "the upgraded outbox did not start")
sales = (sales or [sale("sale-2")]) + [sale("sale-3")]
answers = []
wait(lambda: answers.append(box.call("POST", "/v1/outbox?wait=5s", json.dumps({"transfers": sales}))) or answers[-1][0] not in (0, 202, 503), 40, 1)
code, answer = answers[-1]
want(code not in (202, 503), f"after 40 s and {len(answers)} tries the POST still gets {answer}; the log holds {list(times_in_log(cluster))}, and the outbox's problems are {box.status()['problems']}")
need(code in (200, 410), f"the POST got {code} {answer}")
want(box.call("POST", "/v1/outbox?wait=9s", json.dumps({"transfers": sales[1:]}))[0] == 200 and times_in_log(cluster)["sale-3"] == 1, "the later sale is not paid")
finish(f"the POST got {code}, and the log holds {list(times_in_log(cluster))}")
