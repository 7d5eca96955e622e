"""`weir write` is killed just after it has removed its note, and is run again. No line must be written twice.

With --control it is killed a little earlier, while the note is there.
"""
from lab import *

control = "--control" in sys.argv

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
notes = lambda: [f for f in (ROOT / "notes").rglob("*") if f.name.count("-") == 4 and f.suffix]
for attempt in range(1, 201):
    lines = [f"pay {attempt}-{i}" for i in range(100)]
    (ROOT / "job.txt").write_text("\n".join(lines) + "\n")
    job = spawn(WEIR, "write", "--file", ROOT / "job.txt", env=cluster.env, stdout=subprocess.DEVNULL)
    while not (found := notes()) and job.poll() is None:
        pass
    if control:
        time.sleep(0.003)
        job.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        notes() or job.send_signal(signal.SIGCONT) or job.wait()
    else:
        note = str(found[0]) if found else ""
        end = time.monotonic() + 10
        while os.access(note, os.F_OK) and time.monotonic() < end:
            pass
    job.kill()
    if job.wait() == -signal.SIGKILL:
        break
else:
    finish("no run could be killed at that moment")
again = cluster.weir("write", "--file", ROOT / "job.txt")
print(f"run {attempt} was killed; its repeat said:", again.stderr + again.stdout, end="")
log = times_in_log(cluster)
twice = [line for line in lines if log[line] > 1]
want(all(log[line] for line in lines), "a line is missing")
want(not twice, f"a run ended by SIGKILL was repeated, which exited with {again.returncode} and wrote {len(twice)} of {len(lines)} lines twice")
finish("every line is in the log once")
