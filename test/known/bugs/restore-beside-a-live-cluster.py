"""A backup is restored on one host while the live majority is out of its reach. No write that the live cluster acknowledges may be lost.

With --control the restore can reach the live validators. It runs in a network namespace of its own otherwise.
"""
from lab import *

control = "--control" in sys.argv
cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
v1, live = cluster[0], cluster[1:]
cluster.fill(5)
cluster.must("backup", ROOT / "backup")
v1.stop()
shutil.rmtree(v1.data)
cluster.leader(live)
done = run(cluster, [] if control else APART, "restore", ROOT / "backup", "--config", v1.config)
if done.returncode:
    finish("the restore refused: " + done.stderr.strip()[:120])
paid = [cluster.write(b"paid", among=live) for _ in range(20)]
need(all(answer["outcome"] == "committed" for answer in paid), "the live cluster took no writes")
v1.start()  # the network has been mended
stopped = wait(lambda: not any(v.alive() for v in live), 10)
print("v2:", live[0].last_words())
page = wait(lambda: (got := v1.call("/v1/records?min_position=1"))[0] == 200 and got[1], 10)
need(page, "the restored validator serves no reads")
lost = {str(answer["id"]) for answer in paid} - {record["id"] for record in page["records"]}
want(not lost, f"the restore exited with 0 beside a live majority; {len(lost)} writes acknowledged after it are not in the new log" + ", and the live validators have exited" * bool(stopped))
finish("no write was lost")
