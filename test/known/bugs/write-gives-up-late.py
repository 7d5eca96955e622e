"""The cluster loses its majority in the middle of `weir write --wait 20s`. The command must give up about 20 s after the last
commit. --control takes the majority away before the first line. (With the default, the figures are 60 s and 120 s.)"""
from lab import *

cluster = Cluster(3, lab={"sync": "20ms", "mib_per_s": 0.25}).found()
write = spawn(WEIR, "write", "--wait", "20s", env=cluster.env, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, text=True)
time.sleep(1)
feed = threading.Thread(target=lambda: write.communicate("".join(os.urandom(500).hex() + "\n" for _ in range(5000))), daemon=True)
if "--control" not in sys.argv:
    feed.start()
    need(wait(lambda: cluster[0].call("/v1/records?limit=1")[1].get("last", 0) > 1000, 30), "nothing committed")
for v in cluster[:2]:
    v.stop()
began = time.monotonic()
"--control" in sys.argv and feed.start()
code = write.wait(90)
took = time.monotonic() - began
want(took < 27, f"with --wait 20s, weir write went on for {took:.0f} s after the last commit, and then exited with {code}")
finish(f"it gave up after {took:.0f} s")
