"""`weir tail --consumer` prints five records into a pipe, whose reader dies before it has read any. The next worker must get them."""
from lab import *

cluster = Cluster(1).found()
cluster.must("consumer", "add", "books", "--shards", 1)
cluster.fill(5)
start = lambda: spawn(WEIR, "tail", "--json", "--consumer", "books", "--worker", "w", env=cluster.env, stdout=subprocess.PIPE, text=True)
listed = lambda: cluster[0].call("/v1/consumers")[1]["consumers"][0]

worker = start()
need(wait(lambda: listed()["states"].get("working"), 30), "the worker did not start")
time.sleep(3)
worker.stdout.close()
want(listed()["lag"] == 5, f"nothing was read from the pipe, but the lag is {listed()['lag']}")
want(wait(lambda: worker.poll() is not None, 20), "the worker outlived its reader")

worker = start()
got = [json.loads(worker.stdout.readline())["position"] for _ in range(5)]
spawn("cat", stdin=worker.stdout, stdout=subprocess.DEVNULL)  # the reader comes back for more
want(got == [1, 2, 3, 4, 5] and wait(lambda: listed()["lag"] == 0, 20), f"the next worker printed {got}, and its lag is {listed()['lag']}")
finish("the next worker got the records")
