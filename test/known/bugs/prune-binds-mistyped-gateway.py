"""An outbox runs under a mistyped --gateway, and a prune that forgets nothing comes before the name is put right.
A restart under the right name must send its transfers. --control leaves out the prune."""
from lab import *

cluster = Cluster(3).found()
box = Outbox(cluster)
need(box.start("--gateway", "shopp"), "the outbox did not start")
sales = [f"sale-{i}" for i in range(20)]
for reference in sales:
    need(box.put(reference)[0] == 202, f"{reference} was not accepted")
need(wait(lambda: "unknown_gateway" in str(box.status()["problems"]), 15), "the cluster did not reject the mistyped name")
time.sleep(1.2)
if "--control" not in sys.argv:
    answer = box.call("POST", "/v1/prune?before=" + time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()))
    need(answer == (200, {"pruned": 0}), f"the prune answered {answer}")
box.stop(signal.SIGTERM)
need(not records(cluster), "something has committed under the mistyped name")
insist(box.start(), f"{len(sales)} accepted transfers are stranded, with the log empty: after a prune of 0 references the outbox refuses the right name: "
     + box.last_words().replace(str(ROOT), ""))
need(box.drained(), "the outbox did not drain")
log = times_in_log(cluster)
want(all(log[r] == 1 for r in sales), "some transfers are not in the log once")
finish(f"after a restart under the right name, all {len(sales)} transfers are in the log once")
