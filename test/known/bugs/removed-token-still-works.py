"""A token that has been removed must open nothing, or at least not for longer than the manual's five minutes.

    (no flag)    a cut-off validator is asked at once, after five minutes, and after a restart; this takes 5.5 minutes
    --founder   an empty validator takes the removed `founder` token
    --control   with either: the validator has heard of the removal

A validator is cut off by running it in a network namespace of its own.
"""
from lab import *

control = "--control" in sys.argv
cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
v3 = cluster[2]
cluster.fill(20)
token = cluster.must("token", "add", "second", "--role", "admin").split()[0]
time.sleep(1)
founder = "--founder" in sys.argv
control or v3.stop(signal.SIGTERM)
if founder:
    token, cluster.token = cluster.token, token
    cluster.env["WEIR_TOKEN"] = cluster.token
cluster.must("token", "remove", "founder" if founder else "second")
if control:
    time.sleep(1)
    v3.stop(signal.SIGTERM)
elif founder:
    shutil.rmtree(v3.data)
ASK = """import sys, urllib.request as u
try: print(u.urlopen(u.Request(sys.argv[1], headers={"Authorization": "Bearer " + sys.stdin.read()}), timeout=9).status)
except OSError as error: print(getattr(error, "code", 0))"""


def ask(when, allowed=False):
    get = lambda path: int(subprocess.check_output([*beside(v3), sys.executable, "-c", ASK, v3.url + path], input=token, text=True))
    need(wait(lambda: get("/healthz"), 10), "v3 does not answer")
    time.sleep(1)
    got = {name: get(path) for name, path in [("records", "/v1/records?min_position=1"), ("status", "/v1/status"), ("profiler", "/debug/pprof/heap")]}
    print(when, got, flush=True)
    opened = [name for name, code in got.items() if code == 200]
    want(allowed or not opened, f"{when} the removed token opens {', '.join(opened)}")


v3.start(*APART)
ask("at an empty validator" if founder else "at a cut-off validator", allowed=not founder and not control)
if not founder:
    control or time.sleep(305)
    ask("after five minutes")
    v3.stop()
    v3.start(*APART)
    ask("after five minutes and a restart")
finish("the removed token opens nothing")
