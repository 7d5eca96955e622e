"""The archive's volume is not mounted on one validator of three, which happens to upload first. The status says `not_shared`, and that ends
by itself when this validator restarts. Later it takes the uploads over again, and goes on in the folder on its own disk. No problem shows.
`weir archive status --wait` must not confirm, nor a trim delete, records that the shared volume lacks.

With --control the same validator lacks the volume, but another uploads first. --old runs release 0.5.0."""
from lab import *

if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
c = Cluster(3).found()
need(c.whole(), "the cluster did not become whole")
vault, local = ROOT / "vault", ROOT / "local"
vault.mkdir(), local.mkdir()
archive = lambda: c.leader().status()["archive"]
leader = c.leader()
odd, other = [v for v in c if v is not leader][::-1 if "--control" in sys.argv else 1]
start_odd = lambda: odd.start("unshare", "--mount", "sh", "-c", f'mount --bind {local} {vault} && exec "$@"', "sh")
odd.stop(signal.SIGTERM), start_odd()
need(c.whole(), "the validator did not come back")
need_luck(c.leader() is leader, "the leader changed")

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
c.fill(5)
c.weir("archive", "status", "--wait", "30s")
other.start()
need(c.whole(), "the other validator did not come back")
c.fill(5)
confirmed = c.weir("archive", "status", "--wait", "30s")
trim = c.weir("trim", "--through", 15, "--yes")
print(confirmed.stdout, confirmed.stderr, trim.stdout, trim.stderr, archive())
held = c.must("verify", f"file://{vault}")
print(held)
whole = "1 to 15" in held
want(whole or confirmed.returncode != 0, "`weir archive status --wait` confirmed 15 records, and the shared volume holds 5")
want(whole or trim.returncode != 0, "a trim deleted the other 10, which only one validator's own disk now holds")
finish("the shared volume holds all that was confirmed")
