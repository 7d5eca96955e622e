"""One follower's disk hangs, and the other follower reboots, so that nothing commits. `weir vouch --without` the hung one must go on without it,
or fail and say what to do.
--control: the hung validator is killed first."""
from lab import *

c = Cluster(3, lab={})
for v in c:
    v.runtime = pathlib.Path("/dev/shm") / v.name
    v.configure(runtime_dir=str(v.runtime))
c.found()
need(c.whole(), "the cluster did not become whole")
c.fill(10)
leader = c.leader()
hung, other = (v for v in c if v is not leader)
hung.faults(sync_micros=600_000_000)
need(c.write(among=[leader])["outcome"] == "committed", "one hung disk stopped the writes")
if "--control" in sys.argv:
    hung.stop()

other.stop()
shutil.rmtree(other.runtime)
other.start()
if c.write(among=[leader], seconds=25)["outcome"] == "committed":
    finish("the cluster went on by itself")
awaited = leader.status().get("awaited")
vouch = c.weir("vouch", "--config", leader.config, "--without", hung.name, "--members", "v1,v2,v3", "--confirm-keys", "--yes",
               "--token-sha256", hashlib.sha256(c.token.encode()).hexdigest())
c.epoch = leader.call("/v1/info")[1]["epoch"]
answer = c.write(among=[leader, other], seconds=15)
want(answer["outcome"] == "committed" or vouch.returncode != 0,
     f"nothing commits, the status awaits {awaited or 'nobody'}, and weir vouch exits with 0: {vouch.stdout.strip()}")
finish(f"weir vouch exited with {vouch.returncode}, and a write was then {answer['outcome']}")
