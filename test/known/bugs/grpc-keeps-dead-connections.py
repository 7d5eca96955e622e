"""A firewall or NAT forgets a gateway's connections: their packets are dropped, and new connections work. The cluster is
healthy. `weir write --grpc` and `weir tail --grpc` must go on. --control is the same over HTTP. Needs unshare and nft."""
from lab import *

WATCH = int(os.environ.get("WATCH", 75))
way = [] if "--control" in sys.argv else ["--grpc"]
cluster = Cluster(3).found()
seen, results = ROOT / "tail.txt", ROOT / "write.txt"
tail = spawn(WEIR, "tail", "--from", "1", "--raw", *way, env=cluster.env, stdout=open(seen, "w"), stderr=open(ROOT / "tail.err", "w"))
writer = spawn(WEIR, "write", "--json", "--wait", "1h", *way, env=cluster.env, stdin=subprocess.PIPE, stdout=open(results, "w"), stderr=subprocess.DEVNULL, text=True)
writer.stdin.write("".join(f"before {i}\n" for i in range(1000)))
writer.stdin.flush()
need(wait(lambda: seen.read_text().count("\n") == results.read_text().count("\n") == 1000, 20), "the commands did not start")
time.sleep(22)  # a quiet tail visits each validator in turn
writer.stdin.write("the last before the fault\n")
writer.stdin.flush()
need(wait(lambda: seen.read_text().count("\n") == results.read_text().count("\n") == 1001, 20), "the commands did not go on")

sockets = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True).splitlines()
old = [line.split()[2].rsplit(":", 1)[1] for line in sockets if f"pid={tail.pid}," in line or f"pid={writer.pid}," in line]
subprocess.run(["nft", "-f", "-"], check=True, text=True, input="""table inet forgot { chain in { type filter hook input priority 0;
    tcp sport { PORTS } drop; tcp dport { PORTS } drop; }; }""".replace("PORTS", ", ".join(old or ["1"])))
began = time.monotonic()
print(f"dropped the packets of {len(old)} connections")
cluster.must("write", "from a new process", *way)
writer.stdin.write("after\n")
writer.stdin.flush()
took = {}
while len(took) < 2 and time.monotonic() - began < WATCH:
    if "from a new process" in seen.read_text():
        took.setdefault("tail", round(time.monotonic() - began))
    if results.read_text().count("\n") > 1001:
        took.setdefault("write", round(time.monotonic() - began))
    time.sleep(0.2)
print("the tail's standard error:", repr((ROOT / "tail.err").read_text()[-300:]))
want("write" in took, f"the running `weir write` committed nothing for {WATCH} s, though a new process wrote at once")
want("tail" in took, f"the running `weir tail` printed nothing for {WATCH} s, though the log had a new record")
finish(f"both went on, after so many seconds: {took}")
