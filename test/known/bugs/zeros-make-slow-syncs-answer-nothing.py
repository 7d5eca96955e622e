"""Every disk takes 2 s longer to sync, so commits must be slow, but go on. Four writers send one record at a time. Those of one
are 40 kB of noise with 1,100 zeros in it, as a padded document is. With --control its records have no zeros."""
from lab import *

cluster = Cluster(3, lab={"sync": "10ms"}).found()
need(cluster.whole(), "the cluster did not come up")
cluster.fill(20)
for v in cluster:
    v.faults(sync_micros=2_010_000)
began, answers = time.monotonic(), collections.Counter()
padded = lambda: os.urandom(20_000) + (os.urandom if "--control" in sys.argv else bytes)(1100) + os.urandom(20_000)


def write(payload):
    while (at := time.monotonic() - began) < 60:
        answer = random.choice(cluster).write(payload())
        if at > 10:
            answers[answer["outcome"], payload is padded] += 1
        time.sleep(random.random() * 0.5)


writers = [threading.Thread(target=write, args=(payload,)) for payload in [padded] + [lambda: os.urandom(100)] * 3]
for writer in writers:
    writer.start()
for writer in writers:
    writer.join()
print("(outcome, padded):", dict(answers))
committed, unknown = answers["committed", False], answers["unknown", False]
need(committed + unknown >= 8, f"too few plain writes were accepted: {dict(answers)}")
want(unknown < 2 * committed, f"{unknown} of {committed + unknown} accepted plain writes were answered `unknown`")
finish(f"{committed} of {committed + unknown} accepted plain writes were acknowledged")
