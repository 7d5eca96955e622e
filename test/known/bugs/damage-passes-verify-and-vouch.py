"""`weir verify` must report every checksum that fails, `weir backup --repair` must mend it, and `weir vouch` must refuse a damaged folder.

With --control, nothing is damaged, and all three must pass.
"""
from lab import *

control = "--control" in sys.argv
cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
backup = ROOT / "backup"
for _ in range(2):
    cluster.fill(100, 200)
    cluster.must("backup", backup, "--file-size", "16KiB")


def flip(file, at):
    with open(file, "r+b") as f:
        f.seek(at, os.SEEK_END if at < 0 else os.SEEK_SET)
        byte = f.read(1)[0]
        f.seek(-1, os.SEEK_CUR)
        control or f.write(bytes([byte ^ 1]))


first = sorted(backup.glob("log-segment-*"))[0]
passed, unmended = [], []
for what, file, at in [("the label", backup / "folder-label", 50), ("the spare checkpoint", backup / "spare-state-checkpoint", 50),
                       ("a footer", first, -12), ("one copy of a header", first, 30)]:
    before = first.read_bytes()
    flip(file, at)
    if cluster.weir("verify", backup).returncode == 0:
        passed.append(what)
    cluster.must("backup", backup, "--repair", "--file-size", "16KiB")
    if first.read_bytes() != before:
        unmended.append(what)
want(len(passed) == 4 * control, f"`weir verify` found all in order with a flipped bit in: {', '.join(passed)}")
want(not unmended, f"`weir backup --repair` exited with 0 and left the damage in: {', '.join(unmended)}")

# A folder is moved, and a bit of one of its records flips on the way.
v = cluster[0]
v.stop(signal.SIGTERM)
os.rename(v.data, v.folder / "old")
shutil.copytree(v.folder / "old", v.data, ignore=shutil.ignore_patterns("reserve-*"))
segment = max(v.data.glob("log-segment-*"), key=lambda f: f.stat().st_size)
for at in range(segment.stat().st_size // 2, segment.stat().st_size, 50):
    flip(segment, at)
    verdict = cluster.weir("verify", v.data).stdout
    if control or "fails its checksum" in verdict and "may have lost" not in verdict:
        break
    flip(segment, at)
vouch = cluster.weir("vouch", "--config", v.config, "--yes")
want((vouch.returncode == 0) == control, f"`weir vouch` exited with {vouch.returncode} for a folder of which `weir verify` says: {verdict.splitlines()[-1]}")
finish("verify, --repair and vouch each gave the right answer")
