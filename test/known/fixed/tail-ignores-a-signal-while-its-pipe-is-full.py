"""`weir tail` and `weir read` print into a pipe or a socket whose reader has stopped reading. Each gets one SIGTERM, and must end, leaving only whole records."""
from lab import *

cluster = Cluster(1).found()
cluster.fill(200, size=2000)
cluster.fill(30, size=200_000)
cluster.must("consumer", "add", "slow", "--shards", 1)
ends = {"pipe": os.pipe, "socket": lambda: [end.detach() for end in socket.socketpair()]}
for kind, words in [("pipe", ["tail", "--from", 1]), ("pipe", ["tail", "--from", 201]), ("pipe", ["read"]), ("pipe", ["tail", "--consumer", "slow"]), ("socket", ["tail", "--from", 1])]:
    ours, theirs = ends[kind]()
    program, name = spawn(WEIR, *words, "--json", env=cluster.env, stdout=theirs), f"{words} into a {kind}"
    os.close(theirs)
    first = os.read(ours, 1)
    need(first, f"{name} printed nothing")
    time.sleep(1)
    program.terminate()
    want(wait(lambda: program.poll() is not None, 15), f"{name} was still running 15 s after SIGTERM")
    with open(ours, "rb") as rest:
        printed = first + rest.read()
    want(printed.endswith(b"}\n"), f"{name} left half of a record")
finish("each ended at the first signal, after a whole record")
