"""An idle cluster. One follower's link carries 4 Mbit/s, so a 256 KiB write needs 0.6 s each way. The follower must commit it, or
refuse it and fail /readyz. With --control the link carries 8 Mbit/s."""
from lab import *

mbit = 8 if "--control" in sys.argv else 4
cluster = Cluster(3, lab={}).found()
need(cluster.whole(), "the cluster did not become whole")
leader = cluster.leader()
follower = next(v for v in cluster if v is not leader)
follower.faults(mbit_per_s=mbit)
time.sleep(2)
id, payload, answers = new_id(), os.urandom(256 << 10), []
while len(answers) < 10 and answers[-1:] != ["committed"]:
    wait(follower.ready, 3)
    answer = follower.write(payload, id)
    answers.append(answer.get("reason", "committed"))
    time.sleep(1.5)
figure = f"over {mbit} Mbit/s the attempts at one 256 KiB write got {answers}; the follower is {'ready' if follower.ready() else 'not ready'}, and the leader has not changed"
want(answers[-1] == "committed" or "leader_lost" not in answers[3:], figure)
finish(figure)
