"""A restore is replaced by another from the same backup. sarama starts at the offset that it stored in the first of them, and must be told that
this is lost, and not that it is "out of range", which programs answer by moving to one end of the log. Offsets in a random order
would give that after half of all such restores, so there are eight.

--old runs release 0.6.0.
"""
from lab import *
import cluster as rig

if "--old" in sys.argv:
    rig.WEIR = WEIR_0_6_0
tool("go", "build", "-C", "test/kafka", "-o", ROOT / "reader", "./programs/from")
cluster = Cluster(1)
address = f"127.0.0.1:{next(ports)}"
cluster[0].configure(listen=yaml.safe_load(cluster[0].config.read_text())["listen"] | {"kafka": address})
cluster.found()
cluster.fill(20)
cluster.must("backup", ROOT / "backup")


def sarama(offset):
    return subprocess.check_output([ROOT / "reader", str(offset)], env=os.environ | {"BROKERS": address, "TOKEN": cluster.token}, text=True, timeout=30).strip()


def restored():
    """The offset after the restored log's first new record."""
    restore(cluster, ROOT / "backup")
    cluster.fill(3)
    need((said := sarama(21)).startswith("record"), f"sarama said: {said}")
    return int(said.split()[1]) + 1


stored = restored()
for _ in range(8):
    present, said = restored(), sarama(stored)
    want("authoriz" in said.lower(), f"at the undone offset {stored}, with the log's own near {present}, sarama said: {said}")
    want(present < 2**53, f"offset {present} is not exact as a double")
    stored = present
finish("sarama was told that its offset is lost")
