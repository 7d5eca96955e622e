"""A tail over gRPC that catches up moves to a follower whose disk reads hang, and waits there for ever.

With --control no read hangs.
"""
from lab import *

COUNT = 400_000
cluster = Cluster(3).found()
cluster.must("write", "--new-job", "--grpc", input="".join(f"pay {i} ".ljust(1000, "x") + "\n" for i in range(COUNT)), timeout=200)
need(cluster.whole(), "a validator is behind")
follower = next(v for v in cluster if v is not cluster.leader())
fault = None if "--control" in sys.argv else spawn(
    "strace", "-f", "-qq", "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=70s", "-p", follower.process.pid, stderr=subprocess.DEVNULL)
time.sleep(2)
need(not fault or fault.poll() is None, "strace could not delay the reads")

tail = spawn(WEIR, "tail", "--grpc", "--from", 1, "--limit", COUNT, "--json", env=cluster.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
limit = threading.Timer(60, tail.kill)
limit.daemon = True
limit.start()
began = last = time.monotonic()
count = 0
for line in tail.stdout:
    count, last = count + 1, time.monotonic()
now = time.monotonic()
if fault:
    fault.kill()
want(count == COUNT, f"with two sound validators, the tail got {count} of {COUNT} records in {now - began:.0f} s, and none in the last {now - last:.0f} s")
finish(f"the tail got all {COUNT} records in {now - began:.0f} s")
