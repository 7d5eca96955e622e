"""`weir found` can be run again safely. In both cases the profile names the log, and lists every validator.

Case 1: a cluster is founded with v1, and grown to three. v1 loses its disk, and is started empty, as the runbook says.
The script that provisions it runs `weir found` again at once.
Case 2: a cluster is founded with three, and grown to seven. The founders lose their disks, and are started empty
while the other four cannot reach them yet. `weir found` is run again.
--control: `weir found` runs only once they have rejoined."""
from lab import *

control = "--control" in sys.argv


def grown(founders, total, **options):
    cluster = Cluster(founders, **options).found()
    while len(cluster) < total:
        v = Validator(cluster, f"v{len(cluster) + 1}", next(ports))
        cluster.must("init", "--dir", cluster.folder, "--add", f"{v.name}=127.0.0.1:{v.port}")
        if cluster.lab is not None:
            v.configure(lab=cluster.lab)
        v.start()
        cluster.must("validator", "add", v.name, f"127.0.0.1:{v.port + 2}")
        cluster.append(v)
    need(cluster.whole(), "the cluster did not grow")
    cluster.fill(5)
    need(str(cluster.log_id) in cluster.profile.read_text(), "the profile does not name the log")
    return cluster


def wipe(v):
    v.stop()
    shutil.rmtree(v.data)
    v.data.with_suffix(".journal").unlink(missing_ok=True)


def founds_another(cluster, when, *flags):
    v1 = cluster[0]
    wait(lambda: v1.call("/healthz")[0] == 200, 10, 0.005)
    found = cluster.weir("found", "--wait", "10s", *flags)
    if uuid.UUID(v1.call("/v1/info")[1]["log_id"]) in (cluster.log_id, uuid.UUID(int=0)):
        return False
    print(found.stdout + found.stderr + cluster.weir("validator", "list").stdout)
    answer, leaders = v1.write(), [v.name for v in cluster if v.status().get("phase") == "leader"]
    want(False, f"{when}, `weir found` made a second log beside the live one: {' and '.join(leaders)} lead, "
                f"and v1 is {'ready' if v1.ready() else 'not ready'} and answers a good write with {answer['outcome']} {answer.get('reason')}")
    return True


cluster = grown(1, 3, name="one")
for attempt in range(1, 4 if control else 21):
    wipe(cluster[0])
    time.sleep(1 + random.random() / 4)
    cluster[0].start()
    need(not control or cluster.whole(), "v1 did not rejoin")
    if founds_another(cluster, f"with one founder, at attempt {attempt}"):
        break
    need(cluster.whole(), "v1 did not rejoin")
for v in cluster:
    v.stop()

cluster = grown(3, 7, name="three", lab={})
for v in cluster[:3]:
    wipe(v)
for v in [] if control else cluster[3:]:
    v.faults(mute=["v1", "v2", "v3"])
for v in cluster[:3]:
    v.start()
time.sleep(3)
need(not control or cluster.whole(), "the founders did not rejoin")
founds_another(cluster, "with three founders", "--lab")
finish("`weir found` was harmless")
