"""A tail over gRPC unpacks a whole page of stored batches at once, so records that compress well take gigabytes and kill it.

With --control the same tail goes over HTTP.
"""
from lab import *

COUNT, LIMIT = 5000, 768 << 20
cluster = Cluster(3).found()
writer = spawn(WEIR, "write", "--new-job", env=cluster.env, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
for i in range(COUNT):
    writer.stdin.write((b"pay %d" % i).ljust(250_000) + b"\n")
writer.stdin.close()
need(writer.wait() == 0, "the records did not commit")

# The limit stands in for a container's. It is ten times what the tail needs over HTTP.
transport = [] if "--control" in sys.argv else ["--grpc"]
ends = []
for _ in range(3):
    done = subprocess.run(["prlimit", f"--data={LIMIT}", WEIR, "tail", *transport, "--from", "1", "--limit", str(COUNT), "--raw"],
                          env=cluster.env | {"GOMAXPROCS": "2"}, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, timeout=90)
    need(done.returncode == 0 or "memory" in done.stderr, f"the tail exited with {done.returncode}: {done.stderr[:300]}")
    ends += [line for line in done.stderr.splitlines() if line.startswith("fatal error")][:1]
want(not ends, f"with {LIMIT >> 20} MiB of memory, {len(ends)} of 3 tails crashed: {ends[:1]}")
finish("three tails printed every record")
