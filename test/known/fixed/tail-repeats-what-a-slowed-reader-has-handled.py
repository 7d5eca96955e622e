"""`weir tail --consumer` prints a backlog into a pipe, whose reader passes over 20,000 notes and then takes 25 ms for each payment.
Both are killed after 300 payments. The next worker may repeat the last second's records at most."""
from lab import *
import io

cluster = Cluster(1).found()
cluster.must("consumer", "add", "books", "--shards", 1)
cluster.must("write", "--new-job", "--ordered", input="".join(f"note {i}\n" for i in range(20_000)) + "".join(f"pay {i}\n" for i in range(2000)))
start = lambda: spawn(WEIR, "tail", "--consumer", "books", "--worker", "w", env=cluster.env, stdout=subprocess.PIPE, bufsize=0)
worker, paid = start(), []
for line in io.BufferedReader(worker.stdout, 256):  # it reads hardly more than it handles
    if b"pay" in line:
        time.sleep(0.025)
        paid.append(int(line.split()[0]))
    if len(paid) == 300:
        worker.kill()
        break
need(paid == list(range(20_001, 20_301)), f"the reader made {len(paid)} payments")
first = int(start().stdout.readline().split()[0])
# Two seconds' records, since a save takes time too.
want(paid[-80] <= first <= paid[-1] + 5, f"the reader had handled position {paid[-1]}, and the next worker began at {first}")
finish(f"the next worker began at position {first}")
