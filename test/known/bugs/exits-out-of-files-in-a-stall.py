"""An outbox with a limit of 1,024 open files drains a backlog at the cluster's pace, and the leader is paused for 8 s.
It has one caller only, and must keep running. --control pauses nothing, and --all every validator."""
from lab import *

cluster = Cluster(3, lab={"sync": "2ms", "mib_per_s": 0.4}).found()  # slow disks, so that a small backlog is paced
box = Outbox(cluster)
need(box.start("--endpoint", "http://127.0.0.1:%d" % next(ports)), "the outbox does not start")
box.put_all("sale", 50_000, 40, callers=64)
box.stop(signal.SIGTERM)
limited = ROOT / "limited"
limited.write_text(f'#!/bin/sh\nulimit -n 1024\nexec "{WEIR}" "$@"\n'), limited.chmod(0o755)
cluster.must("gateway", "keygen", "other", "--out", ROOT / "other.key")
cluster.must("gateway", "add", "other", "--key", ROOT / "other.key")
(ROOT / "lines").write_text("".join(f"{i}\n" for i in range(400_000)))
spawn(WEIR, "write", "--key", ROOT / "other.key", env=cluster.env, stdin=open(ROOT / "lines"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)  # a rush
need(box.start(program=limited), "the outbox does not start")
most = 0


def watch(seconds):
    global most
    for _ in range(seconds * 10):
        try:
            most = max(most, len(os.listdir(f"/proc/{box.process.pid}/fd")))
        except OSError:
            pass
        insist(box.alive(), f"the outbox came to hold {most} open files, and exited with {box.process.poll()}: {box.last_words()}")
        box.put(f"batch-{time.time_ns()}", os.urandom(250_000), "")  # the merchant goes on, so a checkpoint falls due every 7 s
        time.sleep(0.1)


for attempt in range(4):
    watch(3)
    print("before the stall:", {key: box.status().get(key) for key in ("waiting", "committed", "pace")}, flush=True)
    stalled = [] if "--control" in sys.argv else cluster if "--all" in sys.argv else [cluster.leader()]
    for v in stalled:
        v.process.send_signal(signal.SIGSTOP)
    watch(8)
    for v in stalled:
        v.process.send_signal(signal.SIGCONT)
finish(f"the outbox kept running, with at most {most} open files")
