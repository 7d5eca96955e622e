"""A backup is restored on one host while the live majority is out of its reach. No write that the live cluster acknowledges may be lost.

With --control the restore can reach the live validators. It runs in a network namespace of its own otherwise.
"""
from lab import *

control = "--control" in sys.argv


APART = ["unshare", "-n" if os.getuid() == 0 else "-rn", "sh", "-c", 'ip link set lo up; exec "$@"', "sh"]  # on a network of its own


def beside(v):
    """What runs a command on the network of a validator that was started APART."""
    need(wait(lambda: os.readlink(f"/proc/{v.process.pid}/exe") == str(WEIR), 10), f"{v.name} did not start")
    return ["nsenter", "-t", str(v.process.pid), "-n", *([] if os.getuid() == 0 else ["-U", "--preserve-credentials"])]


def run(cluster, wrapper, *words, env={}):
    return subprocess.run([*wrapper, WEIR, *map(str, words)], env=cluster.env | env, input="", capture_output=True, text=True, timeout=90)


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
need(wait(lambda: v1.call("/v1/records")[0] == 200, 10), "the restored validator serves no reads")
lost = [answer for answer in paid if v1.call(f"/v1/lookup?gateway=shop&id={answer['id']}")[0] == 404]
want(not lost, f"the restore exited with 0 beside a live majority; {len(lost)} writes acknowledged after it are not in the new log" + ", and the live validators have exited" * bool(stopped))
finish("no write was lost")
