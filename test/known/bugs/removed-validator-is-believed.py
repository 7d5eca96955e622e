"""A validator that has been removed forces a recovery on its own folder, and is started. Its certificate must move no member.

    (no flag)   one member has lost its disk, and starts empty, while the two others hang for 1.5 s
    --control   it keeps its disk, and stays up

Only the shipped commands are used. The recovery runs in a network namespace of its own, where it sees no working majority.
"""
from lab import *

control = "--control" in sys.argv
cluster = Cluster(4).found()
need(cluster.whole(), "the cluster did not come up")
cluster.fill(5)
v1, v2, v3, v4 = cluster
cluster.leader() is v4 and cluster.must("leader", "move", "v1")
time.sleep(1)
cluster.pop()
shutil.copytree(v4.data, ROOT / "while-a-member")
cluster.must("validator", "remove", "v4")
need(wait(lambda: len(cluster.leader().status()["validators"]) == 3, 20), "v4 was not removed")
paid = [cluster.write(b"paid", among=[v1, v2]) for _ in range(20)]
time.sleep(1)
v4.stop()
need(v3.call(f"/v1/lookup?gateway=shop&id={paid[-1]['id']}")[0] == 200, "v3 has not applied the removal")
if not control:
    v3.stop(signal.SIGTERM)
    shutil.rmtree(v3.data)
shutil.rmtree(v4.data)
(ROOT / "while-a-member").rename(v4.data)
done = run(cluster, APART, "recover", "--config", v4.config, "--yes")
need(done.returncode == 0, "the recovery failed: " + done.stderr[-300:])
v4.start()
time.sleep(3)
need(v1.alive() and v2.alive(), "a member that had applied the removal was stopped")

slow = [v1, v2]
for v in slow:
    v.process.send_signal(signal.SIGSTOP)
control or v3.start()
time.sleep(1.5)
for v in slow:
    v.process.send_signal(signal.SIGCONT)
wait(lambda: not any(v.alive() for v in cluster), 6)
dead = [v for v in cluster if not v.alive()]
for v in dead:
    print(v.name + ":", v.last_words())
epoch = v3.call("/v1/info")[1].get("epoch", 1)
want(epoch == 1, f"v3 joined the removed validator's log, which lacks {sum(v3.call('/v1/lookup?gateway=shop&id=%s' % a['id'])[0] == 404 for a in paid) if epoch != 1 else 0} acknowledged writes")
want(not dead, f"after a removed validator's recovery, {[v.name for v in dead]} exited")
finish("no member believed the removed validator")
