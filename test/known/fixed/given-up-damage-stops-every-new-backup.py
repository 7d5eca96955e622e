"""A trim ends inside a file, and a trimmed record in that file goes bad on the only validator that keeps it. The validator gives it up, and reports no damage.
A new backup, which the runbook asks for after a forced recovery, must then work.

With --control nothing goes bad. With --sole there is one validator, and no recovery."""
from lab import *

sole = "--sole" in sys.argv
c = Cluster(1 if sole else 3, lab={"segment_bytes": 200_000}).found()
need(c.whole(), "the cluster did not become whole")
v, payloads = c[0], [os.urandom(20_000) for _ in range(60)]
need(all(c.write(payload)["outcome"] == "committed" for payload in payloads), "a plain write failed")
file_with = lambda position: next(f for f in v.data.glob("log-segment-*") if payloads[position - 1][100:164] in f.read_bytes())
through = next(p for p in range(25, 50) if file_with(p - 3) == file_with(p + 1))
bad = file_with(through)
c.must("trim", "--through", through, "--yes")
time.sleep(12)
for each in c:
    each.stop(signal.SIGTERM)
if "--control" not in sys.argv:
    with open(bad, "r+b") as file:
        file.seek(file.read().index(payloads[through - 2][100:164]))
        file.write(b"rot")
for other in c[1:]:
    shutil.rmtree(other.data)
sole or c.must("recover", "--config", v.config, "--confirm-members", "--confirm-keys", "--yes", "--token-sha256", hashlib.sha256(c.token.encode()).hexdigest())
for each in c:
    each.start()
time.sleep(8)
need(c.whole() and wait(lambda: v.status()["storage"]["damaged"] == 0, 30), "the cluster did not come back with no damage")
backup = subprocess.run(["timeout", "40", WEIR, "backup", ROOT / "backup"], env=c.env, capture_output=True, text=True)
want(backup.returncode == 0, f"the status shows no damage, but the backup failed, or had not ended in 40 s: {backup.stderr[-300:]}")
restore(c, ROOT / "backup")
want([r["payload"] for r in records(c, "--from", through + 1, "--epoch", c.epoch)] == payloads[through:], "the backup's restore lacks untrimmed records")
finish("the backup works, and restores")
