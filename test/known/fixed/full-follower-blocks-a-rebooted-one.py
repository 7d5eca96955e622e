"""Another program leaves one follower of three 40 MiB of free space. Then the other follower reboots. Writes, or at least a trim, must work again.
--control: that follower restarts, and keeps its marker."""
from lab import *

c = Cluster(3)
for v in c:
    v.disk, v.runtime = small_disk(v.folder / "disk", 500), pathlib.Path("/dev/shm") / v.name
    v.data = v.disk / "data"
    v.configure(data=str(v.data), runtime_dir=str(v.runtime))
c.found()
need(c.whole(), "the cluster did not become whole")
c.fill(20)
leader = c.leader()
full, other = (v for v in c if v is not leader)
time.sleep(1)
tool("fallocate", "-l", shutil.disk_usage(full.disk).free - (40 << 20), full.disk / "filler")
time.sleep(2)
need(c.write(among=[leader])["outcome"] == "committed", "one full disk stopped the writes")

# On loopback the leader's entry sometimes reaches the full follower before that hears of the other's return.
for reboots in range(1, 21):
    other.stop(signal.SIGTERM)
    if "--control" not in sys.argv:
        shutil.rmtree(other.runtime)
    time.sleep(0.3 + random.random())
    other.start()
    need(wait(lambda: other.status().get("phase") in ("unproved", "follower", "leader"), 20), "the follower did not start")
    time.sleep(0.5)
    if (answer := c.write(among=[leader], seconds=60))["outcome"] != "committed":
        break

if answer["outcome"] != "committed":
    answer = leader.write()
    trim = c.weir("trim", "--through", 10, "--yes")
    print(c.weir("status").stdout)
    # A clear refusal would do, if the way out that the runbook gives works.
    want(answer.get("reason") == "no_space" and trim.returncode == 0,
         f"after reboot {reboots}, no write committed for 60 s ({answer['outcome']}, {answer.get('reason')}) with all three running and two disks free; {other.name} is still {other.status().get('phase')}, "
         f"{full.name} has {shutil.disk_usage(full.disk).free >> 20} MiB and its reserve, and weir trim exited with {trim.returncode}")
finish(f"the next write was {answer['outcome']}")
