"""Until a restored log has its first write, sarama finds an undone offset "out of range", which Weir promises that clients will not hear.

The client starts at an offset of its own, ten records past the backup. --control writes one record before it starts.
"""
from lab import *

tool("go", "build", "-C", "test/kafka", "-o", ROOT / "reader", "./programs/from")
control = "--control" in sys.argv
cluster = Cluster(lab={})
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
need(cluster.whole(), "the cluster did not become whole")
brokers = ",".join(v.kafka for v in cluster)
cluster.fill(20)
cluster.must("backup", ROOT / "backup")
cluster.fill(10)
restore(cluster, ROOT / "backup")
cluster.fill(1 if control else 0)
env = os.environ | {"BROKERS": brokers, "TOKEN": cluster.token}
said = subprocess.check_output([ROOT / "reader", "31"], env=env, text=True, timeout=30).strip()
want("authoriz" in said.lower(), f"sarama said: {said}")
finish("sarama was told that its offset is lost")
