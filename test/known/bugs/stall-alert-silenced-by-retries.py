"""The disks of both followers hang. Nothing commits, and one gateway now and then repeats a write that committed earlier.
A real Prometheus with the shipped rules must raise WeirCommitsStalled. --control has no such repeat. It takes three minutes."""
from lab import *
import urllib.request

cluster = Cluster(3, lab={}).found()  # the lab section serves only to hang the disks
need(cluster.whole(), "the cluster did not come up")
leader, port = cluster.leader(), next(ports)
done = cluster.write(b"paid")["id"]
(ROOT / "prometheus.yaml").write_text(yaml.safe_dump({
    "global": {"scrape_interval": "5s", "evaluation_interval": "5s"}, "rule_files": [os.path.abspath("deploy/alerts.yaml")],
    "scrape_configs": [{"job_name": "weir", "static_configs": [{"targets": [f"{v.host}:{v.port}" for v in cluster]}]}]}))
spawn("prometheus", f"--config.file={ROOT}/prometheus.yaml", f"--storage.tsdb.path={ROOT}/tsdb", f"--web.listen-address=127.0.0.1:{port}", stderr=subprocess.DEVNULL)
alerts = lambda: {(a["labels"]["alertname"], a["state"]) for a in json.load(urllib.request.urlopen(f"http://127.0.0.1:{port}/api/v1/alerts"))["data"]["alerts"]}
load = Load(cluster, [leader])
time.sleep(15)
for v in cluster:
    v is leader or v.faults(sync_micros=3600 * 10**6)
began, repeats = time.monotonic(), collections.Counter()
while time.monotonic() - began < 165 and ("WeirCommitsStalled", "firing") not in alerts():
    if "--control" not in sys.argv:
        answer = leader.write(b"paid", done)
        repeats[answer["outcome"], answer.get("reason")] += 1
    time.sleep(5)
silent = time.monotonic() - load.times[-1]
print("repeats:", dict(repeats), "alerts:", alerts())
need(silent > 100, "new writes went on committing")
insist(("WeirCommitsStalled", "firing") in alerts(), f"nothing has committed for {silent:.0f} s, and WeirCommitsStalled does not fire; the alerts are {sorted(alerts())}")
finish(f"WeirCommitsStalled fired after {silent:.0f} s")
