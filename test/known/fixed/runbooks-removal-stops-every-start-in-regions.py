"""Five validators are laid out in three regions by `weir init`. One is removed and then taken out of each `peers`, as the runbook says. Nothing complains,
but no validator can start any more, so the next restart of all leaves the cluster down.

With --control the cluster is laid out with no regions."""
from lab import *
import cluster as programs

if "--0.5.0" in sys.argv:
    programs.WEIR = WEIR_0_5_0
regions = dict(v1="fra/", v2="ams/", v3="lon/", v4="fra/", v5="ams/")


class InRegions(Cluster):
    def must(self, *words, **options):
        if words[0] == "init" and "--control" not in sys.argv:
            words = [regions.get(str(word).split("=")[0], "") + str(word) for word in words]
        return super().must(*words, **options)


c = InRegions(5).found()
need(c.whole(), "the cluster did not become whole")
# The operator's profile is not in the folder from `weir init`, as on any other host.
c.env["WEIR_PROFILE"] = str(shutil.copy(c.profile, ROOT / "profile.yaml"))
c.must("validator", "remove", "v5", "--yes")
need(c.whole(count=4), "v5 was not removed")
c.pop().stop(signal.SIGTERM)
for v in c:
    v.configure(peers={peer.name: f"127.0.0.1:{peer.port + 2}" for peer in c})
time.sleep(3)
c.fill(1)
print("after the edit, v1's status has the strangers", c[0].status().get("strangers"), "and its last line is:", c[0].last_words())

for v in c:
    v.stop()
for v in c:
    v.start()
answer = c.write(seconds=10)
dead = [v for v in c if not v.alive()]
want(not dead, f"{len(dead)} of 4 validators exit at their next start: {dead and dead[0].last_words()}")
want(answer["outcome"] == "committed", "nothing commits")
finish("they all started")
