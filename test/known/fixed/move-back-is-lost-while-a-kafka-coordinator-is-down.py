"""While a Kafka group's coordinator is down, `weir consumer resume --from` is accepted although the group runs, and franz-go then undoes it.

The operator repeats the command until it is taken. --control stops the members for the move.
"""
from lab import *
from concurrent.futures import ThreadPoolExecutor

control, groups = "--control" in sys.argv, [f"fraud-{i}" for i in range(24)]
tool("go", "build", "-C", "test/kafka", "-o", ROOT / "member", "./programs/committer")
cluster = Cluster()
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
load = Load(cluster, pause=0.05)
env = os.environ | {"BROKERS": ",".join(v.kafka for v in cluster), "TOKEN": cluster.token}
start = lambda: [spawn(ROOT / "member", group, env=env, stdout=open(ROOT / group, "a"), stderr=subprocess.DEVNULL) for group in groups]
got = lambda group: list(map(int, (ROOT / group).read_text().split()))
members = start()
need(wait(lambda: all(100 in got(group) for group in groups), 40, 0.5), "the groups did not follow the log")
other = cluster.leader()
victim = next(v for v in cluster if v is not other)
its = [group for group in groups if f"kafka-{victim.name}" in cluster.must("consumer", "list", group)]
for member in members if control else []:
    member.kill(), member.wait()
victim.stop()
move = lambda group: wait(lambda: cluster.weir("consumer", "resume", group, "--from", 5, "--endpoint", other.url).returncode == 0, 10, 0.1)
with ThreadPoolExecutor(len(its)) as pool:
    moved = [group for group, taken in zip(its, pool.map(move, its)) if taken]
victim.start()
control and start()
wait(lambda: all(got(group).count(5) > 1 for group in moved), 40, 0.5)
load.stop()
last = cluster.write()["position"]
wait(lambda: all(last in got(group) for group in moved), 30, 0.5)
print({group: (got(group).count(5), max(got(group))) for group in moved}, last)
ignored = [group for group in moved if got(group).count(5) < 2 and last in got(group)]
want(not ignored, f"{len(moved)} running groups were moved back to position 5, and {len(ignored)} of them read on to the log's end without it")
finish(f"{len(moved)} groups were moved, and none ignored that")
