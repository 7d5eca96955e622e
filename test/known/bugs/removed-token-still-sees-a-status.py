"""A token that has been removed must open nothing after five minutes. v3 misses its removal, and starts alone six minutes later.
The date of its weir.lock stands in for that wait.

    --founder   v3 starts on an empty folder, and is asked with the removed `founder` token
    --control   v3 has heard of the removal
"""
from lab import *

control, founder = "--control" in sys.argv, "--founder" in sys.argv
cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
v3, removed = cluster[2], cluster.token
second = cluster.must("token", "add", "second", "--role", "admin").split()[0]
if founder:
    cluster.env["WEIR_TOKEN"] = second
else:
    removed = second
time.sleep(1)
control or v3.stop(signal.SIGTERM)
cluster.must("token", "remove", "founder" if founder else "second")
time.sleep(1)
for v in reversed(cluster):
    v.alive() and v.stop(signal.SIGTERM)
os.utime(v3.data / "weir.lock", (time.time() - 360,) * 2)
if founder and not control:
    shutil.rmtree(v3.data)
v3.start()
need(wait(lambda: v3.call("/healthz")[0], 10), "v3 does not answer")
time.sleep(1)
cluster.token = removed
opened = [path for path in ("/v1/status", "/v1/records?min_position=1", "/debug/pprof/cmdline") if v3.call(path)[0] == 200]
want(not opened, f"the removed token opens {', '.join(opened)}")
finish("the removed token opens nothing")
