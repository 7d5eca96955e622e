"""`weir tail --consumer | handler`, on a quiet log. The handler takes the last record, stalls before it has handled it, and is killed. The record never comes
again. With nothing more to give the reader, the tail cannot tell one that waits from one that hangs, and counts its last read after two seconds.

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
finish("the record will come again")
