"""`weir backup --repair` fails to sync a mend, and is run again. After its exit of 0 the backup must be whole on the disk.
Needs root. --control leaves the failed sync out."""
from lab import *
def log_of(text):
    return {(r := json.loads(line))["position"]: (r["id"], r["payload"]) for line in text.splitlines()}


def drill(cluster, backup, *flags):
    """Restores a backup for a drill. None and the complaint if that is refused, or else the data folder."""
    folder = ROOT / "drill"
    shutil.rmtree(folder, ignore_errors=True)
    done = cluster.weir("restore", backup, "--drill", folder, *flags)
    if done.returncode:
        want(done.returncode == 1 and "goroutine" not in done.stderr, f"the restore crashed: {done.stderr[:300]}")
        return None, done.stderr.strip()[-250:]
    config = next(folder.rglob("weir.yaml"))
    server = spawn(WEIR, "serve", "--config", config, stderr=open(folder / "stderr.txt", "w"))
    for _ in range(100):
        read = cluster.weir("read", "--json", "--profile", folder / "profile.yaml")
        if read.returncode == 0 or server.poll() is not None:
            break
        time.sleep(0.1)
    server.kill()
    server.wait()
    if not want(read.returncode == 0, f"the restore succeeded, but its validator serves nothing: {read.stderr[-200:]} {(folder / 'stderr.txt').read_text()[-300:]}"):
        return None, "no reads"
    return log_of(read.stdout), done.stdout + done.stderr


def pour(cluster, count, size=200, random_ids=False):
    lines = (json.dumps({"id": str(uuid.uuid4()), "payload": base64.b64encode(os.urandom(size)).decode()}) if random_ids else os.urandom(size // 2).hex() for _ in range(count))
    cluster.must("write", *["--format", "jsonl"] * random_ids, input="\n".join(lines) + "\n")

import re

cluster = Cluster(3, lab={"sync": "1ms", "segment_bytes": 262144}).found()
volume = Volume("vault", 320)
backup = volume.path / "backup"
for _ in range(30):
    cluster.write(os.urandom(100000))
cluster.must("backup", backup, "--file-size", "256KiB")
truth = log_of(cluster.must("read", "--json"))

# The disk loses one block in the middle of a record, and for a while cannot store that block again.
segment = sorted(backup.glob("log-segment-*"))[1]
needle = segment.read_bytes()[49152:53248]
tool("umount", volume.path)
with open(volume.image, "rb") as image:
    at = next(offset for offset in range(0, 320 << 20, 4096) if image.read(4096) == needle)
tool("fallocate", "--punch-hole", "-o", at, "-l", 4096, volume.image)
tool("mount", "-o", "loop", volume.image, volume.path)
need(cluster.weir("verify", backup).returncode == 1, "the damage does not show")
if "--control" not in sys.argv:
    free = os.statvfs(volume.pool)
    tool("fallocate", "-l", free.f_bavail * free.f_frsize, volume.pool / "neighbour")
    failed = cluster.weir("backup", backup, "--file-size", "256KiB", "--repair")
    print("first run:", failed.returncode, failed.stderr.strip().replace(str(ROOT), ""))
    need(failed.returncode == 1, "the sync did not fail")
    volume.extend_pool()
print("next run:", cluster.must("backup", backup, "--file-size", "256KiB", "--repair").strip())
print("verify:", cluster.must("verify", backup).strip().splitlines()[-1])
cluster.must("trim", "--through", len(truth), "--yes")
volume.cut_power()
volume.boot()
restored, words = drill(cluster, backup, "--all-history")
want(restored == truth, f"`weir backup --repair` and `weir verify` exited with 0, the cluster has trimmed the records, and after a power cut: {words}")
finish("the mended backup restores whole after a power cut")
