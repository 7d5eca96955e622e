"""After the level has risen, release 0.2.0 is started in a member's place with an empty folder. It must exit with an error.
--control starts it on that member's own folder. It needs the checkout's history, to build release 0.2.0."""
from lab import *

cluster = Cluster(3).found()
cluster.fill(10)
need(cluster.whole(), "the cluster did not come up")
v = cluster[2]
v.stop(signal.SIGTERM)
"--control" in sys.argv or shutil.rmtree(v.data)
v.process = spawn(OLD_WEIR, "serve", "--config", v.config, stdout=open(v.log, "wb"), stderr=subprocess.STDOUT)
wait(lambda: not v.alive(), 25)
listed = cluster.weir("validator", "list").stdout
print(v.log.read_text(), listed)
need(not v.alive() or "older release" in listed, "the list of validators does not name the cause")
want(not v.alive(), f"release 0.2.0 still runs after 25 s: {v.status().get('waiting')}")
finish("it exited: " + v.last_words())
