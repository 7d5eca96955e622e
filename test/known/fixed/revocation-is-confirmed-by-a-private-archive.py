"""The archive's volume is not mounted on one validator of three, which once uploaded to the folder on its own disk, and now takes the uploads over again.
`weir gateway revoke` answers `timed_out` until the archive holds the command. It must not succeed while the shared volume lacks that.

With --control the same validator lacks the volume, but has never uploaded."""
from lab import *

c = Cluster(3).found()
need(c.whole(), "the cluster did not become whole")
vault, local = ROOT / "vault", ROOT / "local"
vault.mkdir(), local.mkdir()
archive = lambda: c.leader().status().get("archive", {})
leader = c.leader()
odd, other = [v for v in c if v is not leader][::-1 if "--control" in sys.argv else 1]
start_odd = lambda: odd.start("unshare", "--mount", "sh", "-c", f'mount --bind {local} {vault} && exec "$@"', "sh")
odd.stop(signal.SIGTERM), start_odd()
need(c.whole(), "the validator did not come back")
need_luck(c.leader() is leader, "the leader changed")

c.must("gateway", "keygen", "thief", "--out", ROOT / "thief.key")
c.must("gateway", "add", "thief", "--key", ROOT / "thief.key")
c.fill(5)
c.weir("archive", "set", f"file://{vault}", "--no-encryption")
if "--control" not in sys.argv:
    need(wait(lambda: archive().get("problem") == "not_shared", 30), f"the status did not say not_shared: {archive()}")
odd.stop(signal.SIGTERM)
if not wait(lambda: archive().get("position") == 5 and not archive().get("problem"), 30):
    finish(f"the problem stays in the status: {archive().get('problem')}")
start_odd()
need(c.whole(), "the validator did not come back")
c.must("archive", "status", "--wait", "30s")

other.stop(signal.SIGTERM)
time.sleep(2)
stored = lambda folder: sum(file.is_file() for file in (folder / "records").rglob("*"))
before = stored(vault), stored(local)
revoked = c.weir("gateway", "revoke", "thief")
new = stored(vault) - before[0], stored(local) - before[1]
print(revoked.stdout, revoked.stderr, "new objects, shared and private:", new)
want(revoked.returncode != 0 or new[0], "the revocation was confirmed, and only one validator's own disk holds it")
finish("no revocation was confirmed that the shared volume lacks")
