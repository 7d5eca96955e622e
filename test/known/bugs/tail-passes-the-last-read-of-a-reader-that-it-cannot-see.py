"""`weir tail --consumer | handler`, on a quiet log. The handler reads without blocking, as an event loop does. It takes the last record, stalls before it has
handled it, and is killed. The record never comes again. Such a reader sleeps in the same place whether it waits or works, so the tail counts its last
read after two seconds. It does so too for a socket, and for a reader of another user or container.

With --control the handler's reads block."""
from lab import *

cluster = Cluster(1).found()
cluster.must("consumer", "add", "books", "--shards", 1)
cluster.fill(1)
lag = lambda: wait(lambda: cluster[0].call("/v1/consumers")[1].get("consumers"), 60)[0]["lag"]
before = lag()
tail = spawn(WEIR, "tail", "--consumer", "books", env=cluster.env, stdout=subprocess.PIPE, bufsize=0)
os.set_blocking(tail.stdout.fileno(), "--control" in sys.argv)
need(wait(lambda: tail.stdout.read(4096), 60), "the tail printed nothing")
want(not wait(lambda: lag() < before, 8), "the cursor passed a record that its reader has only taken")
finish("the record will come again")
