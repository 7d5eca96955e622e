"""All three folders are moved to new ext4 disks with mv, vouched for and started, as the runbook says. Writes are acknowledged, and then the power fails.
Every acknowledged write must survive.
--control: the operator runs sync after each mv."""
from lab import *
import fcntl, struct

SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)  # ext4 then drops all that has not reached its disk

c = Cluster(3)
for v in c:
    v.runtime, v.image, v.disk = pathlib.Path("/dev/shm") / v.name, v.folder / "new.image", v.folder / "new"
    v.configure(runtime_dir=str(v.runtime))
    v.disk.mkdir()
    tool("truncate", "-s", "600M", v.image)
    tool("mkfs.ext4", "-q", "-b4096", v.image)
    tool("mount", "-o", "loop", v.image, v.disk)
    mounts.append(v.disk)
c.found()
need(c.whole(), "the cluster did not become whole")
c.fill(100, 1000)
time.sleep(7)  # for a checkpoint, as any cluster in use has

for v in c:
    v.stop(signal.SIGTERM)
for v in c:
    tool("mv", v.data, v.disk / "data")
    if "--control" in sys.argv:
        tool("sync", "-f", v.disk)
    v.configure(data=str(v.disk / "data"))
    c.must("vouch", "--config", v.config, "--yes")
for v in c:
    v.start()
need(c.whole(), "the moved cluster did not become whole")
c.epoch = c.leader().call("/v1/info")[1]["epoch"]
c.fill(100, 1000)
time.sleep(5)

for v in c:
    v.stop()
    need(os.path.ismount(v.disk), "the new disk is not mounted")
    folder = os.open(v.disk, os.O_RDONLY)
    fcntl.ioctl(folder, SHUT_DOWN, WITHOUT_FLUSH)
    os.close(folder)
for v in c:
    tool("umount", v.disk)
    tool("mount", "-o", "loop", v.image, v.disk)
    shutil.rmtree(v.runtime)
    v.start()

if not c.whole(20):
    said = c[0].status().get("waiting")
    empty = sorted(file.name for file in (c[0].disk / "data").iterdir() if file.name.startswith(("state-", "ids-", "log-segment-")) and not file.stat().st_size)
    for v in c:
        v.alive() and v.stop()
    recoveries = [c.weir("recover", "--config", v.config, "--members", "v1,v2,v3", "--yes") for v in c]
    insist(False, f"none of {len(c.acked)} acknowledged writes can be read after the power cut; v1 has empty files {empty}, and says: {said}; "
                  f"weir recover exits with {[r.returncode for r in recoveries]}: {recoveries[0].stderr.strip()[-200:]}")
found = {r["id"]: r["position"] for r in records(c)}
want(all(found.get(id) == position for id, position in c.acked.items()), "acknowledged writes are missing")
finish(f"all {len(c.acked)} acknowledged writes survived")
