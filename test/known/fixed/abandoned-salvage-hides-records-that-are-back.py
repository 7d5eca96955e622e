"""An object of an archive is missing, so the operator salvages. Before any gateway has written, the object turns up. The operator puts it back,
gives the salvage up, and restores again. That must bring every record back, or ask for --manifest. It silently restores the salvage's empty records.

With --control the salvaged cluster's keys are never confirmed. With --old everything is release 0.5.0."""
from lab import *
import cluster as library

if "--old" in sys.argv:
    library.WEIR = WEIR_0_5_0
cluster = Cluster(3).found()
(ROOT / "vault").mkdir()
location, payload = f"file://{ROOT}/vault", os.urandom(1000)
cluster.must("archive", "set", location, "--no-encryption")
for each in b"first", payload, b"last":
    need(cluster.write(each)["outcome"] == "committed", "a plain write failed")
    cluster.must("archive", "status", "--wait", "1m")


def restore_with(*flags):
    for v in cluster:
        v.alive() and v.stop()
        shutil.rmtree(v.data)
    done = cluster.weir("restore", location, "--config", cluster[0].config, "--confirm-members", "--token-sha256", hashlib.sha256(cluster.token.encode()).hexdigest(), *flags)
    if done.returncode == 0:
        for v in cluster:
            v.start()
        need(cluster.whole(), "the restored cluster did not come up")
    return done


for v in cluster:
    v.stop()
file = next(f for f in (ROOT / "vault/records").rglob("*") if f.is_file() and payload in f.read_bytes())
file.rename(ROOT / "aside")
salvaged = restore_with("--salvage", *["--confirm-keys"] * ("--control" not in sys.argv))
need(salvaged.returncode == 0, f"the salvage failed: {salvaged.stderr}")
time.sleep(12)
cluster.must("archive", "status", "--wait", "1m")

(ROOT / "aside").rename(file)
restored = restore_with("--confirm-keys")
if restored.returncode != 0:
    need("--manifest" in restored.stderr, f"the restore failed: {restored.stderr}")
    finish("the restore asked for --manifest")
print(restored.stdout)
second = records(cluster)[1]
want(second["payload"] == payload, f"the archive is whole again, but the restore asked nothing, and position 2 holds an empty record of {second['gateway']}")
finish("every record is back")
