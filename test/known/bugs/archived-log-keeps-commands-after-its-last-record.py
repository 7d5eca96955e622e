"""A log has an archive, and no gateway writes while 16 workers keep starting and stopping. Each claim and each release is an entry. The retention is
256 KiB, in files of 64 KiB, so the log must fall under 1 MiB once the archive is current.

With --backup the retention waits for a backup instead. With --control 400 KiB of records follow the commands."""
from lab import *

c = Cluster(3, lab={"segment_bytes": 64 << 10}).found()
c.fill(20)
if "--backup" in sys.argv:
    copy = lambda: c.must("backup", ROOT / "backup")
else:
    (ROOT / "vault").mkdir()
    c.must("archive", "set", f"file://{ROOT}/vault", "--no-encryption")
    copy = lambda: c.must("archive", "status", "--wait", "1m")
copy()
c.must("retention", "--max-bytes", "256KiB", "--yes")
c.must("consumer", "add", "books", "--shards", 16)
size = lambda: sum(map(int, subprocess.run(["find", c[0].data, "-name", "log-segment-*", "-printf", "%s\n"], capture_output=True).stdout.split())) >> 10
end = c[0].call("/v1/records")[1]["cursor"]


def restarts(shard):
    v = c[shard % 3]
    for _ in range(600):
        code, lease = v.call("/v1/consumers/claim", {"consumer": "books", "shard": shard, "worker": f"books-{shard}-{new_id()}", "cursor": end})
        code == 200 and v.call("/v1/consumers/save", {name: lease[name] for name in ("consumer", "shard", "epoch", "fence", "cursor")} | {"release": True})


with ThreadPoolExecutor(16) as pool:
    list(pool.map(restarts, range(16)))
c.must("consumer", "remove", "books")  # so that it holds back no trim
if "--control" in sys.argv:
    c.fill(50, 8 << 10)
copy()
want(wait(lambda: size() < 1024, 30, 0.5), f"with a retention of 256 KiB and a current copy, 9,600 restarts of workers left {size()} KiB of log")
finish(f"the log held {size()} KiB at the end")
