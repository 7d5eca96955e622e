"""`timeout 2 weir tail --consumer | handler`, where one record takes the handler longer than that. It finishes every record that it reads, so the next
run must not give it the same ones. A record counts once its reader has come back for more, so the tail must still be there then.

With --control the handler comes back before the signal."""
import select

from lab import *

cluster = Cluster(1).found()
cluster.must("consumer", "add", "books", "--shards", 1)
cluster.fill(100)
start = lambda: spawn(WEIR, "tail", "--consumer", "books", env=cluster.env, stdout=subprocess.PIPE, bufsize=0)
tail = start()
for _ in range(20 if "--control" in sys.argv else 1):
    need(tail.stdout.readline(), "the tail printed nothing")
    need(select.select([tail.stdout], [], [], 60)[0], "the tail printed no further record")
tail.terminate()
wait(lambda: tail.poll() is not None, 30)  # the handler is still at work
tail.stdout.read()
tail = start()
line = tail.stdout.readline()
tail.kill()
need(line, "the next run printed nothing")
want(int(line.split()[0]) > 1, "the next run began with the record that the handler had finished")
finish("the next run went on")
