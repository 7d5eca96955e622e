"""An outbox goes through an upgrade from 0.4.0 with --old-outboxes-stopped, and pays as usual. Its gateway then writes two million records at level 4.
The operator takes the flag out, since the upgrade is over, and restarts the outbox. Its next sale must commit within 6 s, on an idle cluster.

With --control the flag stays. With --never the outbox never had the flag, the records come before the upgrade, and the first sale at level 4 is timed.
With --old the upgrade is to release 0.5.0. It takes minutes on a busy host."""
import cluster as validators, outbox as library
from lab import *

NEW, never, FLAG = WEIR_0_5_0 if "--old" in sys.argv else WEIR, "--never" in sys.argv, ["--old-outboxes-stopped"]
fill = lambda *flags: cluster.must("write", *flags, input="".join(f"sale {i}\n" for i in range(2_000_000)), timeout=400)
validators.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
cluster.env["WEIR_STATE_DIR"] = str(ROOT / "state")
outbox = Outbox(cluster)
need(outbox.start(program=WEIR_0_4_0) and outbox.put("hello", query="?wait=9s")[0] == 200, "the old outbox does not work")
outbox.stop(signal.SIGTERM)
never and fill()
validators.WEIR = NEW
cluster.env["WEIR_LOG_ID"] = str(cluster.log_id)
need(outbox.start("--check-every", "2s", *FLAG * (not never), program=NEW), "the outbox did not start")
for v in cluster:
    v.stop(signal.SIGTERM)
    v.start()
    need(wait(lambda: v.call("/sparez")[0] == 200, 60), f"{v.name} did not come back")
need(wait(lambda: cluster.weir("upgrade", "finish").returncode == 0, 90, 1), "the log did not reach level 4")
time.sleep(1)
library.CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
if not never:
    time.sleep(3)
    need(outbox.put("sale-1", query="?wait=9s")[0] == 200, "the upgraded outbox does not work")
    fill("--job", "history", "--created", library.CREATED)
    outbox.stop(signal.SIGTERM)
    need(outbox.start(*FLAG * ("--control" in sys.argv), program=NEW), "the outbox did not start again")
began = time.monotonic()
code = outbox.put("sale-2", query="?wait=6s")[0]
problems = outbox.status()["problems"]
need(outbox.drained(200) or code != 200, "the outbox did not drain")
want(code == 200, f"the sale waited {time.monotonic() - began:.0f} s on an idle cluster, and meanwhile the outbox's problems were {problems}")
finish(f"the sale waited {time.monotonic() - began:.1f} s")
