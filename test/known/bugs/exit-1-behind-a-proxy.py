"""Every validator is down. Behind the shipped proxies the commands must exit with 3, or with 4 for a write that may have been
sent before, as they do with no proxy. --control goes straight to the validators."""
from lab import *

cluster = Cluster(3).found()
ways = {"no proxy": []} if "--control" in sys.argv else {"nginx": ["--endpoint", nginx(cluster)], "HAProxy": ["--endpoint", haproxy(cluster)]}
for v in cluster:
    v.stop()
commands = {"write hello": 3, f"write --id {new_id()} hello": 4, "read": 3, "tail": 3, "status": 3}
cases = [(way, command) for way in ways for command in commands]
with ThreadPoolExecutor(10) as pool:
    done = list(pool.map(lambda case: cluster.weir(*case[1].split(), *ways[case[0]]), cases))
for (way, command), r in zip(cases, done):
    print(f"{way}: weir {command}: exit {r.returncode}, want {commands[command]}: {r.stderr.splitlines()[0]}")
wrong = [r.returncode for (_, command), r in zip(cases, done) if r.returncode != commands[command]]
want(not wrong, f"with the cluster down behind a shipped proxy, {len(wrong)} of {len(cases)} commands exited with {set(wrong)} in place of 3 or 4")
finish("every command gave its documented code")
