"""Eight groups have one static member each, in kcat. Their coordinator is killed with them. Each member starts again, is killed while its join
waits for the old leases, and starts once more. No two with one `group.instance.id` ever run at once, so none may be fenced, which is fatal.

With --control each starts again only once. --old runs release 0.5.0.
"""
from lab import *

if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
GROUPS = [f"g{i}" for i in range(8)]
cluster = Cluster(3)
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
need(cluster.whole(), "the cluster did not become whole")
cluster.fill(5)


def start(broker):
    settings = ["security.protocol=SASL_PLAINTEXT", "sasl.mechanism=PLAIN", "sasl.username=weir", f"sasl.password={cluster.token}", "group.instance.id=host1"]
    return {g: spawn("kcat", "-b", broker.kafka, "-G", g, "-u", "-d", "protocol", *(f"-X{s}" for s in settings), "-f", "record %o\n", "weir-1",
                     stdout=open(ROOT / g, "w"), stderr=open(ROOT / f"{g}.log", "w")) for g in GROUPS}


def said(group):
    return (ROOT / group).read_text() + (ROOT / f"{group}.log").read_text()  # in one file, a line of the log can split a record's


def kill(members):
    for member in members.values():
        member.kill(), member.wait()


members = start(cluster[0])
need(wait(lambda: all("record 5" in said(g) for g in GROUPS), 40), "the groups got no records")
listed = cluster.must("consumer", "list")
coordinator = max(cluster, key=lambda v: listed.count("kafka-" + v.name))
other = next(v for v in cluster if v is not coordinator)
coordinator.stop(), kill(members)
cluster.leader()
time.sleep(1)
if "--control" not in sys.argv:
    members = start(other)
    wait(lambda: all("Sent JoinGroupRequest" in said(g) for g in GROUPS), 2)
    kill(members)
members = start(other)
need(cluster.write(among=[other])["outcome"] == "committed", "a write failed")
need(wait(lambda: all("record 6" in said(g) or members[g].poll() for g in GROUPS), 60), "some groups neither read on nor ended")
fenced = [g for g in GROUPS if "fenced by other consumer" in said(g)]
want(not fenced, f"of the {listed.count('kafka-' + coordinator.name)} groups that lost their coordinator, {len(fenced)} had their only member fenced, and it exited")
finish("every member read on")
