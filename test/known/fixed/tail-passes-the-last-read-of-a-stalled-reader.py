"""`weir tail --consumer | handler`, on a quiet log. The handler takes the last record, stalls before it has handled it, and may be killed.
The record must not count until the handler comes back for more, although there is nothing more to give it.

With --control another record comes before the handler takes that one."""
from lab import *

cluster = Cluster(1).found()
cluster.must("consumer", "add", "books", "--shards", 1)
cluster.fill(2 if "--control" in sys.argv else 1)
lag = lambda: wait(lambda: cluster[0].call("/v1/consumers")[1].get("consumers"), 60)[0]["lag"]
before = lag()
tail = spawn(WEIR, "tail", "--consumer", "books", env=cluster.env, stdout=subprocess.PIPE, bufsize=0)
need(tail.stdout.readline(), "the tail printed nothing")
want(not wait(lambda: lag() < before, 8), "the cursor passed a record that its reader has only taken")
spawn("cat", stdin=tail.stdout, stdout=subprocess.DEVNULL)
want(wait(lambda: lag() == 0, 60), "the reader waits for more, and its last read does not count")
finish("the record counted only once its reader had come back")
