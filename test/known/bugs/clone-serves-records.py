"""A clone of a live validator serves nothing.

--control: the clone has the name and the certificates, but an empty data folder."""
from lab import *

control = "--control" in sys.argv
cluster = Cluster(3).found()
cluster.fill(5)
reader = cluster.must("token", "add", "reader").strip()
time.sleep(2)
clone = Validator(cluster, "v3", 0, ROOT / "clone")
shutil.copytree(cluster[2].folder, clone.folder, ignore=shutil.ignore_patterns("reserve-*", "stderr.txt", *["data"] * control))
clone.listen_on(next(ports))
clone.start()
need(wait(lambda: "linked to another process" in clone.log.read_text(), 15), "the clone was not turned away")
cluster.must("token", "remove", "reader")
time.sleep(2)
served = {}
for who, cluster.token in ("a valid token", cluster.token), ("a removed token", reader):
    served[who] = len(clone.call("/v1/records?from=1&min_position=1")[1].get("records") or [])
want(not any(served.values()), "a clone that its peers had turned away served " + " and ".join(f"{count} records to {who}" for who, count in served.items()))
finish("the clone served nothing")
