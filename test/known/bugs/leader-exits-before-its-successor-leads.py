"""With syncs of 700 ms everywhere, a leader that is sent SIGTERM must wait until its successor leads, and answer what it accepted.
--control has syncs of 10 ms."""
from lab import *

cluster = Cluster(3, lab={}).found()
sync, results = 10_000 if "--control" in sys.argv else 700_000, []
for _ in range(3):
    need(cluster.whole(40), "the cluster is not whole")
    for v in cluster:
        v.faults(sync_micros=sync)
    time.sleep(4)
    old = cluster.leader()
    rest, answers, going = [v for v in cluster if v is not old], [], True

    def write():
        while going:
            answers.append((a := old.write(), time.monotonic()))
            time.sleep(0.1)
    writers = [threading.Thread(target=write) for _ in range(4)]
    for w in writers:
        w.start()
        time.sleep(0.17)
    time.sleep(2)
    began = time.monotonic()
    old.stop(signal.SIGTERM)
    exited, going = time.monotonic() - began, False
    led = any(v.status().get("phase") == "leader" for v in rest)
    wait(lambda: any(v.status().get("phase") == "leader" for v in rest), 30)
    leads = time.monotonic() - began
    cluster.write(among=rest, seconds=30)
    commits = time.monotonic() - began
    [w.join() for w in writers]
    outcomes = collections.Counter((a["outcome"], a.get("reason")) for a, at in answers if at > began)
    print(f"exited after {exited:.1f} s; another led after {leads:.1f} s; a write committed after {commits:.1f} s; {dict(outcomes)}", flush=True)
    results.append(led)
    old.start()
want(all(results), f"with syncs of {sync // 1000} ms, {results.count(False)} of 3 leaders exited on SIGTERM before another led")
finish("each leader waited for its successor")
