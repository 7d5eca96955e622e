"""`weir gateway rotate --key` runs while the archive's folder is away. The old key is retired at once, so the new key's file must work.

With --control the folder stays."""
from lab import *

cluster = Cluster(3).found()
vault, key = ROOT / "vault", ROOT / "next.key"
vault.mkdir()
cluster.must("archive", "set", f"file://{vault}", "--no-encryption")
cluster.must("gateway", "keygen", "shop", "--out", key)
if "--control" not in sys.argv:
    vault.rename(ROOT / "away")
rotations = [cluster.weir("gateway", "rotate", "shop", "--key", key, "--yes") for _ in range(2)]
print([(r.returncode, r.stderr) for r in rotations])
old, new = (cluster.weir("write", "--key", file, "pay") for file in (cluster.key, key))
need("retired_key" in old.stderr, f"the old key was not retired: {old.stderr}")
told = any("Key-Version" in r.stdout + r.stderr for r in rotations)
want(new.returncode == 0 or told, f"the rotation exits with {[r.returncode for r in rotations]} and retires the old key, but names no version, and the new file gets: {new.stderr.strip()[-200:]}")
finish("the new key writes, or the operator is told its version")
