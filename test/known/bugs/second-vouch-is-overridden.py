"""An operator goes on without v3, and that epoch's first entry reaches only v1. v2 goes back to a snapshot, and the operator goes on
without v1. What is then acknowledged must survive a restart of all three. It tries until the forgotten term is the higher,
and then needs a race."""
from lab import *

for attempt in "abcdefghijkl":
    cluster = Cluster(3, lab={}, name=attempt).found()
    v1, v2, v3 = cluster
    need(cluster.whole(), "the cluster did not come up")
    cluster.fill(5)
    time.sleep(1.2)
    for v in cluster:
        v.process.send_signal(signal.SIGSTOP)
    memory = tempfile.TemporaryDirectory(dir="/dev/shm")
    for v in cluster:
        v.stop()
        v.configure(runtime_dir=memory.name)  # as empty as after a reboot
    earlier = Snapshot(v2.data)
    vouch = lambda at, without: ("vouch", "--config", at.config, "--without", without.name, "--yes", "--confirm-keys",
                                 "--token-sha256", hashlib.sha256(cluster.token.encode()).hexdigest())
    v1.start(), v2.start()
    need(wait(lambda: v1.status().get("awaited") == ["v3"], 10), "v1 does not wait for v3")
    v1.faults(delay_micros=50_000)
    first = spawn(WEIR, *vouch(v1, v3), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    won = wait(lambda: "won a unanimous election" in v1.log.read_text(), 4, 0.002)
    time.sleep(0.02)
    v2.stop()
    time.sleep(0.1)
    forgotten = v1.status()["term"]
    v1.stop(), first.kill()
    earlier.roll_back()
    v2.start(), v3.start()
    need(wait(lambda: v2.status().get("awaited") == ["v1"], 10), "v2 does not wait for v1")
    cluster.must(*vouch(v2, v1))
    if won and cluster.leader([v2, v3]).status()["term"] < forgotten:
        break
    v2.stop(), v3.stop()
else:
    finish("the forgotten term was never the higher")
cluster.epoch = v2.call("/v1/info")[1]["epoch"]
paid = [cluster.write(b"paid", among=[v2, v3]) for _ in range(20)]
need(all(answer["outcome"] == "committed" for answer in paid), "a plain write did not commit")
v2.stop(), v3.stop()
for v in cluster:
    v.start()
time.sleep(2)
load = Load(cluster, [v2, v3])
time.sleep(5)
gap = load.stop()
for v in cluster:
    print(v.name, *v.log.read_text().splitlines()[-4:], sep="\n  ")
    want(v.alive(), f"{v.name} exited: {v.last_words()}")
    want(v.call(f"/v1/lookup?gateway=shop&id={paid[0]['id']}", timeout=2)[0] != 404, f"{v.name} denies an acknowledged write")
figure = f"{len(load.failures)} of {len(load.failures) + len(load.times) - 1} writes failed, the longest gap was {gap:.1f} s, and the forks known are {[v.status().get('forked_from') for v in cluster]}"
want(not load.failures, figure)
finish(figure)
