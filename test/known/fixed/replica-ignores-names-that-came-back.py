"""The voters move to other hosts, and later back to their first names, while a replica is down. The replica must catch up when it starts (M1).
--control: they come back under new names. --one: one voter, not three."""
from lab import *
n = 1 if "--one" in sys.argv else 3
c = Cluster(n).found(); first = list(c)
def make(name):
    v = Validator(c, name, next(ports)); c.must("init", "--dir", c.folder, "--add", f"{name}=127.0.0.1:{v.port}"); c.append(v); return v
def use(some):
    c.profile.write_text(yaml.safe_dump(yaml.safe_load(c.profile.read_text()) | {"endpoints": [v.url for v in some]}))
listed = lambda among: {p["name"]: p for p in c.leader(among).status().get("validators", [])}
def move(old, new):
    for v in new:
        c.must("certs", "renew", v.name, "--dir", c.folder)
        shutil.rmtree(v.data, ignore_errors=True); v.start(); c.must("validator", "add", v.name, f"127.0.0.1:{v.port + 2}")
        grow(c)
        need(wait(lambda: listed(old + new).get(v.name, {}).get("voter"), 30), f"{v.name} got no vote")
    use(new)
    for v in old:
        c.must("validator", "remove", v.name); grow(c); need(wait(lambda: (now := listed(old + new)) and v.name not in now, 30), f"{v.name} stays"); v.stop(signal.SIGTERM)
replica, second = make("r1"), [make(f"w{i + 1}") for i in range(n)]
third = [make(f"x{i + 1}") for i in range(n)] if "--control" in sys.argv else first
replica.start(); c.must("validator", "add", "r1", f"127.0.0.1:{replica.port + 2}", "--replica"); need(wait(replica.ready, 20), "the replica did not join")
move(first, second); time.sleep(2); replica.stop(signal.SIGTERM)
move(second, third); need(c.write(among=third)["outcome"] == "committed", "no write after the moves")
replica.start()
if not want(wait(replica.ready, 40), "the replica has not caught up in 40 s"):
    misses.append(f"the leader says: {listed(third)['r1'].get('why')}; the replica says: {replica.status().get('waiting')}")
    replica.stop(); shutil.rmtree(replica.data); replica.start(); misses.append(f"with an empty folder it joins: {bool(wait(replica.ready, 20))}")
finish("the replica caught up")
