"""`weir tail` prints into a pipe whose reader has stopped reading. It gets one SIGTERM, and must end.

With --control the reader reads on."""
from lab import *

cluster = Cluster(1).found()
cluster.fill(100, size=2000)
tail = spawn(WEIR, "tail", "--from", 1, env=cluster.env, stdout=subprocess.PIPE, bufsize=0)
need(tail.stdout.read(1), "the tail printed nothing")
time.sleep(1)
tail.terminate()
"--control" in sys.argv and tail.stdout.read()
want(wait(lambda: tail.poll() is not None, 15), "the tail was still running 15 s after SIGTERM")
finish(f"the tail exited with {tail.returncode}")
