"""If a Kafka batch begins with an undated record, sarama dates the records after it in the first century.

Two clocks are wrong while the first record commits, and are put right before five more. --control leaves the clocks alone.
"""
from lab import *

tool("go", "build", "-C", "test/kafka", "-o", ROOT / "reader", "./programs/times")
control = "--control" in sys.argv
cluster = Cluster(lab={})
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
need(cluster.whole(), "the cluster did not become whole")
brokers = ",".join(v.kafka for v in cluster)
agreed = lambda: cluster.leader().status()["clock_agreed"]
if not control:
    cluster[1].faults(clock_offset_seconds=120), cluster[2].faults(clock_offset_seconds=-120)
    need(wait(lambda: not agreed(), 20), "the clocks still agree")
cluster.fill(1)
for v in cluster:
    v.faults()
need(wait(agreed, 20), "the clocks did not agree")
cluster.fill(5)
lines = subprocess.check_output([ROOT / "reader"], env=os.environ | {"BROKERS": brokers, "TOKEN": cluster.token}, text=True, timeout=30).splitlines()
wrong = [(r["time"], line.split(" ", 1)[1]) for r, line in zip(records(cluster), lines) if r["time"] and abs(int(line.split()[0]) / 1000 - time.time()) > 600]
want(not wrong, f"sarama gave {len(wrong)} dated records another time, such as {wrong[:1]}")
finish("every dated record had its time")
