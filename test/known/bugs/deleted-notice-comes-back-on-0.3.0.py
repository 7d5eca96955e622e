"""The validator still runs release 0.3.0, and has forgotten another writer's ID that is later than a waiting transfer. The outbox cannot tell
whether it is an old copy. The operator stops it, deletes the notice and starts it, three times over. It must then send.

With --running the notice is deleted while the outbox runs. With --control the validator runs this release.
"""
from lab import *

(validator,) = cluster = Cluster(1).found()
box = Outbox(cluster)
need(box.start() and box.put("first", query="?wait=20s", timeout=25)[0] == 200, "the first transfer did not commit")
validator.stop(signal.SIGTERM)
need(box.put("sale")[0] == 202, "the outbox took nothing in the outage")
box.stop(signal.SIGTERM)
validator.process = spawn(WEIR if "--control" in sys.argv else WEIR_0_3_0, "serve", "--config", validator.config,
                          stdout=open(validator.log, "ab"), stderr=subprocess.STDOUT)
need(wait(validator.ready, 60), "the validator did not start")
other = cluster.write(b"other")
cluster.must("retention", "--max-age", "2s", "--remember-ids", "0", "--yes")
need(wait(lambda: validator.call(f"/v1/lookup?gateway=shop&id={other['id']}")[0] == 410, 30, 0.2), "the log forgot nothing")
validator.stop(signal.SIGTERM)  # so that it no longer knows whose ID that was
validator.process = spawn(*validator.process.args, stdout=open(validator.log, "ab"), stderr=subprocess.STDOUT)
notice = box.folder / "store/OUTDATED"
need(wait(validator.ready, 60) and box.start() and wait(notice.exists, 20), "no notice came")
for _ in range(3):
    "--running" in sys.argv or box.stop(signal.SIGTERM)
    notice.unlink()
    need(box.alive() or box.start(), "the outbox did not restart")
    need(wait(lambda: notice.exists() or box.get("sale").get("state") == "committed", 20), "the outbox neither sent nor wrote a notice")
    if not notice.exists():
        finish("the sale was sent once the notice was deleted")
want(False, "the notice was deleted three times and came back at each start, and the sale still waits")
finish("")
