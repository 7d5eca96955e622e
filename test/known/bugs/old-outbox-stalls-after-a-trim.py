"""The validators are upgraded first, as the changelog says. An outbox of 0.3.0 has sent a transfer, somebody has run one `weir write`
under its gateway's name, and the log has trimmed both. The outbox restarts, and must send its next transfer.

With --control nobody else writes under that name. With --new-folder the outbox starts for the first time after the trim."""
from lab import *

cluster = Cluster(1).found()
box = Outbox(cluster)
shutil.rmtree(box.folder)  # release 0.3.0 makes its own
if "--new-folder" not in sys.argv:
    need(box.start(program=WEIR_0_3_0) and box.put("first", query="?wait=20s", timeout=25)[0] == 200, "the first transfer did not commit")
    box.stop(signal.SIGTERM)
if "--control" not in sys.argv:
    cluster.must("write", "by hand")
last = records(cluster)[-1]
cluster.must("retention", "--max-age", "2s", "--yes")
need(wait(lambda: cluster[0].call(f"/v1/lookup?gateway=shop&id={last['id']}")[0] == 410, 60, 0.2), "the log forgot nothing")
time.sleep(3)  # a validator forgets in its own time
need(box.start(program=WEIR_0_3_0), f"the outbox did not start: {box.last_words()}")
code, answer = box.put("sale", query="?wait=20s", timeout=25)
need(code in (200, 202), f"the outbox answered {code} {answer}")
want(code == 200, f"after 20 s the transfer is {answer.get('state')}, /readyz gives {box.call('GET', '/readyz')[0]}, and the problems are {box.status().get('problems')}")
finish("the transfer committed")
