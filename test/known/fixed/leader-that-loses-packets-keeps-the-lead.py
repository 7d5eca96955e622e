"""Nine validators in three regions take a sixth of what their disks can store. Then 5% of the packets between the leader's region and the others are lost.
The six other voters are a majority with sound links, so one of them must take over, and the load must commit. It takes 1.3 minutes.

With --control a region that does not lead loses as many. With --host only the leader's own links do, and then a chance election sometimes ends it."""
from rush import *

RATE, LOSS = 8000, "numgen random mod 100 < 5 drop"
os.environ["GOMAXPROCS"] = "2"


def nft(rules):
    need(subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True).returncode == 0, "nft failed")


tool("ip", "link", "set", "lo", "mtu", 1500, "gso_max_size", 1500, "gso_max_segs", 1)  # so that a packet is as large as on a real link
c = Cluster(9, lab={})
region, mark = {v.name: f"r{i // 3}" for i, v in enumerate(c)}, {v.name: 1000 + i for i, v in enumerate(c)}
nft(["add table ip w", "add chain ip w out { type filter hook output priority 0; }", "add chain ip w in { type filter hook input priority 0; }"] +
    [f"add rule ip w out ct state new meta skgid {m} ct mark set {m}" for m in mark.values()])
for v in c:
    v.configure(regions=region, lab={"sync": "2ms", "mib_per_s": 11, "peer_delays": {name: "5ms" for name in region if region[name] != region[v.name]}})
    v.start("setpriv", f"--regid={mark[v.name]}", "--clear-groups")
c.must("found", "--wait", "30s", "--lab", "--signatures", "synthetic")
need(c.whole(), "the cluster did not become whole")
if c.leader() is not c[0]:
    c.must("leader", "move", "v1")
need(c.whole(), "the cluster is not whole")
need_luck(c.leader() is c[0], "v1 does not lead")
lossy = (c[6:] if "--control" in sys.argv else c[:3])[:1 if "--host" in sys.argv else 3]
rush = Rush(c, [{"name": "g", "mode": "once", "count": 50, "batch": 50, "size": 160, "rate": RATE / 50, "window": 64, "to": 68}], among=c[3:6])
rush.at(10)
nft(f"add rule ip w in ct mark {mark[x.name]} tcp {end} {y.port + 2} {LOSS}"
    for a in lossy for b in c if b not in lossy for x, y in ((a, b), (b, a)) for end in ("sport", "dport"))
rush.at(48)
print(c.weir("status").stdout)
leader = c.leader()
rush.at(50)
c.weir("leader", "move", "v4")
rush.report()
part = lambda first, end: (total := rush.total("g", first, end))["committed"] / total["sent"]
figure = f"{part(3, 10):.0%} committed before the loss, {part(30, 50):.0%} from 20 to 40 s into it with {leader.name} leading, and {part(57, 67):.0%} once v4 was told to lead"
need_pace(part(3, 10) > 0.9 and part(57, 67) > 0.9, figure)
want(part(30, 50) > 0.85, figure)
finish(figure)
