"""No forced recovery undoes a trimmed record, since no reader can go back to undo it.

A sole validator with a retention stops just after a trim, and loses its newest files, the trim's entry among them. With --control it stops 7 s later."""
from lab import *

cluster = Cluster(1, lab={"segment_bytes": 65536}).found()
v = cluster[0]
cluster.must("retention", "--max-age", "30d", "--remember-ids", "forever", "--yes")
cluster.fill(110, 2000)
time.sleep(6)  # for a checkpoint past these records, so that the trim needs none
cluster.must("trim", "--through", 100, "--yes")
time.sleep(7 * ("--control" in sys.argv))
v.stop()
for file in v.data.glob("log-segment-*"):
    if int(file.name[-16:], 16) > 3:
        file.unlink()
v.data.with_suffix(".journal").unlink(missing_ok=True)
if cluster.weir("recover", "--config", v.config, "--yes", "--drop-from-damage").returncode:
    finish("the recovery refused")
v.start()
need(wait(v.ready, 15), "the recovered validator takes no writes")
kept = v.call("/v1/info")[1]["recoveries"][-1]["kept_through"]
want(kept >= 100, f"the log was trimmed through 100, and the recovery undid all after position {kept}")
finish("no trimmed record was undone")
