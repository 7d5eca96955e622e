"""One wrong bit in an encrypted archive makes a salvage give up every later batch of that object.

With --control the archive is not encrypted.
"""
import re
from lab import *

cluster, vault = Cluster(3).found(), ROOT / "vault"
vault.mkdir()
cluster.fill(150, 100 << 10)
lock, key = ["--no-encryption"], []
if "--control" not in sys.argv:
    lock, key = ["--recipient", cluster.must("archive", "keygen", ROOT / "key").strip()], ["--identity", ROOT / "key"]
cluster.must("archive", "set", f"file://{vault}", *lock)
cluster.fill(3)
cluster.must("archive", "status", "--wait", "1m")
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)

largest = max((vault / "records").rglob("*-*"), key=lambda file: file.stat().st_size)
data = bytearray(largest.read_bytes())
data[1 << 20] ^= 1
largest.write_bytes(data)
said = cluster.must("restore", f"file://{vault}", *key, "--salvage", "--config", cluster[0].config, "--members", "v1,v2,v3")
print(said)
lost = sum(int(last) - int(first) + 1 for first, last in re.findall(r"Lost +positions (\d+) to (\d+)", said))
want(lost <= 2, f"one wrong bit spoils 64 KiB, which touch two batches at most, and the salvage gave up {lost} batches of 100 KiB")
finish(f"the salvage gave up {lost} of 153 batches")
