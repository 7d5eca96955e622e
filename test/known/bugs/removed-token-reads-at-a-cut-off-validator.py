"""A read token is removed while v3 is down. v3 then starts with no way to the others, and serves the older records to that token.

The cause is confirm.TokenListLife, for which a `min_position` read needs no leader. With --control v3 has heard of the removal."""
from lab import *

c = Cluster(3).found()
v1, v2, v3 = c
c.fill(5)
need(c.whole(60), "the cluster did not become whole")
c.token = c.must("token", "add", "reader").strip()
read = lambda: v3.call("/v1/records?from=1&min_position=5")
need(wait(lambda: read()[0] == 200, 60), "v3 did not serve the token")
"--control" in sys.argv or v3.stop(signal.SIGTERM)
c.must("token", "remove", "reader")
if "--control" in sys.argv:
    need(wait(lambda: read()[0] == 401, 60), "v3 did not hear of the removal")
v1.stop(), v2.stop()
v3.alive() or v3.start()
served = wait(lambda: read()[1].get("records"), 10)
want(not served, f"a removed token read {len(served or [])} records")
finish("the token opened nothing")
