"""A merchant's line is down, and its outbox takes 30 transfers before the month's deadline. Over a minute later, in a rush, the line works
for a moment. The outbox sends all that it holds, the first few commit, and the rest are refused. Then the line fails again.
`weir status --unsettled` must name the merchant.

With --control the line stays down. With --stopped the line stays up, and the outbox gets SIGTERM after that request."""
from lab import *

cluster = Cluster(3, lab={"sync": "2ms", "mib_per_s": 0.25}).found()
need(cluster.whole(), "the cluster did not become whole")
line, down, reports = Proxy(cluster), lambda path, body: (502, {}, b"bad gateway"), []
sent = threading.Event()
outbox = Outbox(cluster, "--endpoint", line.url)
need(outbox.start() and outbox.put("first", query="?wait=8s")[0] == 200, "the outbox does not work")
line.before = down
outbox.put_all("sale", 30, 1000, callers=1)
outbox.stop(signal.SIGTERM)
time.sleep(1)
deadline = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(61)


def forward(method, path, body, headers, plain=line.forward):
    """Every request and answer passes unchanged. The line fails after a request with writes that has left nothing unsent."""
    report = {name.lower(): value for name, value in headers.items()}.get("weir-outbox", "")
    reports.append(report)
    if report.startswith("waiting=0,"):
        sent.set()
        if "--stopped" not in sys.argv:
            line.before = down
    return plain(method, path, body, headers)


(ROOT / "rush.yaml").write_text(yaml.safe_dump({"name": "rush", "gateways": [{"name": "others", "count": 200}], "phases": [{"name": "rush", "for": "60s", "rate": 2500}]}))
rush = spawn(WEIR, "bench", ROOT / "rush.yaml", "--profile", cluster.profile, "--yes", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
need(wait(lambda: cluster[0].status().get("last_position", 0) > 3000, 30), "the rush did not begin")
if "--control" not in sys.argv:
    line.forward, line.before = forward, lambda path, body: None
need(outbox.start(), "the outbox did not start again")
sent.wait(15)
if "--stopped" in sys.argv:
    time.sleep(0.2)
    outbox.stop(signal.SIGTERM)
line.before = down
time.sleep(3)
rush.kill()
time.sleep(5)
missing = 31 - sum(record["gateway"] == "shop" for record in records(cluster))
print("the reports:", list(filter(None, reports)))
insist(missing >= 0, f"the log holds {31 - missing} records of 31 transfers")
need_luck(missing > 0, "every transfer committed")
said = " ".join(text for text in cluster.must("status", "--unsettled", deadline).splitlines() if not text.startswith("others-"))
want("shop" in said, f"the log lacks {missing} transfers from before the deadline. The status names only the 200 others: {said} "
     + cluster.must("status", "--gateway", "shop"))
finish(f"the status says: {said}")
