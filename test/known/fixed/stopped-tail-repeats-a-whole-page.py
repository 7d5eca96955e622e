"""`weir tail --consumer` prints a backlog of 200 records into a pipe, whose reader handles 20 a second. After 8 s the tail gets SIGTERM, as in a
deployment, and the reader handles the rest of the pipe. The next worker may repeat "the last second's records" at most.

With --control the reader is fast. With --old the program is release 0.5.0."""
from lab import *

if "--old" in sys.argv:
    WEIR = sys.modules["cluster"].WEIR = WEIR_0_5_0
cluster = Cluster(1).found()
cluster.must("consumer", "add", "books", "--shards", 1)
cluster.fill(200)
start = lambda: spawn(WEIR, "tail", "--consumer", "books", "--worker", "w", env=cluster.env, stdout=subprocess.PIPE, bufsize=0)
position = lambda line: int(line.split()[0])
worker, handled = start(), []
for line in worker.stdout:  # unbuffered, as with the shell's `read`
    handled.append(position(line))
    time.sleep(0 if "--control" in sys.argv else 0.05)
    if len(handled) == (200 if "--control" in sys.argv else 160):
        time.sleep(0.5)
        worker.terminate()
need(len(handled) >= 160 and handled == list(range(1, len(handled) + 1)) and worker.wait(20) in (0, 143), f"the worker printed {len(handled)} records, and exited with {worker.poll()}")
cluster.fill(1)
first = position(start().stdout.readline())
want(140 < first <= len(handled) + 1, f"after a clean stop the next worker began at position {first}, and {len(handled)} records were handled")
finish(f"the next worker began at position {first}")
