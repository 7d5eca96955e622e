"""`weir tail --consumer | handler`, on a quiet log. The handler takes a record, finds its database down, and rests before the next try. It sleeps in a `select`
with no files, as Perl's short sleeps and Python's before 3.11 do. The tail takes that for a wait for its pipe, so the cursor passes the record,
which is lost if the handler is killed. The handler is no event loop, and the tail can see it.

With --control it rests by `sleep`."""
from lab import *

cluster = Cluster(1).found()
cluster.must("consumer", "add", "books", "--shards", 1)
cluster.fill(1)
lag = lambda: wait(lambda: cluster[0].call("/v1/consumers")[1].get("consumers"), 60)[0]["lag"]
rest = "sleep 1" if "--control" in sys.argv else "select undef, undef, undef, 0.5"
tail = spawn(WEIR, "tail", "--consumer", "books", env=cluster.env, stdout=subprocess.PIPE)
handler = spawn("perl", "-e", f'$| = 1; while (<STDIN>) {{ print "taken\\n"; {rest} until -e "{ROOT}/database" }}', stdin=tail.stdout, stdout=subprocess.PIPE)
tail.stdout.close()
need(handler.stdout.readline(), "the handler got nothing")
want(not wait(lambda: lag() == 0, 8), "the cursor passed a record that its handler has not finished")
(ROOT / "database").touch()
want(wait(lambda: lag() == 0, 60), "the handler waits for more, and its last read does not count")
finish("the record counted only once its handler had come back")
