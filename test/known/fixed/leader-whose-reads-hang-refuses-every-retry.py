"""Reads of the leader's disk hang, while its writes and syncs work. Another must take over, so that retries get their answers.
--control: the same fault strikes a follower."""
from lab import *

c = Cluster(3).found()
need(c.whole(), "the cluster did not become whole")
ids = [new_id() for _ in range(40)]
for id in ids:
    need(c.write(b"x", id)["outcome"] == "committed", "a plain write failed")
leader = c.leader()
victim = next(v for v in c if v is not leader) if "--control" in sys.argv else leader
sound = [v for v in c if v is not victim]
fault = spawn("strace", "-f", "-qq", "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=300s", "-p", victim.process.pid, stderr=subprocess.DEVNULL)
atexit.register(fault.kill)
time.sleep(2)
need(fault.poll() is None, "strace could not delay the reads")

began, answers = time.monotonic(), collections.Counter()
while time.monotonic() - began < 65:
    answer = random.choice(sound).write(b"x", random.choice(ids))
    if answer["outcome"] == "committed":
        finish(f"a retry got its position after {time.monotonic() - began:.1f} s")
    answers[answer["reason"]] += 1
    time.sleep(0.3)
status = sound[0].status()
insist(False, f"for 65 s no retry at the two sound validators got its position: {dict(answers)}; {status.get('leader')} leads, {victim.name} cannot read, "
       f"and {sum(p['current'] for p in status['validators'])} of 3 are shown as current")
