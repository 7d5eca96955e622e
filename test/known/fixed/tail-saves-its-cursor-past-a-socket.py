"""A Node program starts `weir tail --consumer` with child_process.spawn, whose "pipe" is a pair of Unix sockets. The program is killed before it
has read anything. The next worker must get the records.

With --control the output is a real pipe."""
from lab import *

cluster = Cluster(1).found()
cluster.must("consumer", "add", "books", "--shards", 1)
listed = lambda: cluster[0].call("/v1/consumers")[1]["consumers"][0]
command = [str(WEIR), "tail", "--json", "--consumer", "books", "--worker", "w"]
PROGRAM = """
const [program, ...words] = process.argv.slice(1);
require("node:child_process").spawn(program, words, { stdio: ["ignore", "pipe", "ignore"] }).stdout.on("data", (text) => console.log(String(text)));
"""
if "--control" in sys.argv:
    reader = spawn("cat", stdin=spawn(*command, env=cluster.env, stdout=subprocess.PIPE).stdout, stdout=subprocess.PIPE)
    children[-2].stdout.close()
else:
    reader = spawn("node", "-e", PROGRAM, *command, env=cluster.env, stdout=subprocess.PIPE)
need(wait(lambda: listed()["states"].get("working"), 30), "the worker did not start")
tail = children[-2].pid if "--control" in sys.argv else int(open(f"/proc/{reader.pid}/task/{reader.pid}/children").read())
reader.send_signal(signal.SIGSTOP)  # as if it were busy
time.sleep(0.5)
cluster.fill(50)
wait(lambda: listed()["lag"] == 0, 5)
lag = listed()["lag"]
reader.kill()
need(not reader.communicate()[0], "the reader got records")
os.kill(tail, signal.SIGKILL) if os.path.exists(f"/proc/{tail}") else None

cluster.fill(1)
worker = spawn(*command, env=cluster.env, stdout=subprocess.PIPE, text=True)
first = json.loads(worker.stdout.readline())["position"]
want(first == 1, f"the reader had read none of 50 records, but the lag was {lag}, and the next worker began at position {first}")
finish("the next worker got the records")
