"""`weir consumer resume --from` reports success, but a running franz-go group commits its old place again, and never gets the records.

Three groups of one member each follow a log that takes about 40 writes a second. Each is moved back to position 5.
--control ends the members first, and starts them again afterwards.
"""
from lab import *

control, groups = "--control" in sys.argv, ["one", "two", "three"]
tool("go", "build", "-C", "test/kafka", "-o", ROOT / "member", "./programs/committer")
cluster = Cluster()
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
cluster.found()
cluster.fill(30)
load = Load(cluster, pause=0.02)


def start():
    env = os.environ | {"BROKERS": ",".join(v.kafka for v in cluster), "TOKEN": cluster.token}
    return [spawn(ROOT / "member", group, env=env, stdout=open(ROOT / group, "a")) for group in groups]


def times(group, position):
    return (ROOT / group).read_text().split().count(str(position))


members = start()
need(wait(lambda: all(times(group, 100) for group in groups), 40), "the groups did not follow the log")
for member in members if control else []:
    member.kill(), member.wait()
moved = [group for group in groups if cluster.weir("consumer", "resume", group, "--from", 5).returncode == 0]  # a refusal would be right too
control and start()
wait(lambda: all(times(group, 5) > 1 for group in moved), 30)
load.stop()
ignored = [group for group in moved if times(group, 5) < 2]
want(not ignored, f"30 s after they were moved back to position 5, the groups {ignored} have not had that record again")
finish(f"{len(moved)} groups were moved, and read again from position 5")
