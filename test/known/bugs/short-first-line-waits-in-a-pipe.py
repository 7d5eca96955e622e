"""The first line of a pipe is one character, and its writer waits for the result before it goes on. `weir write` must send it as it comes.

With --control the line has two characters.
"""
from lab import *

cluster = Cluster(1).found()
job = spawn(WEIR, "write", env=cluster.env, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
job.stdin.write(b"12\n" if "--control" in sys.argv else b"1\n")
job.stdin.flush()
sent = wait(lambda: records(cluster), 10, 0.2)
job.stdin.close()
need(job.wait(20) == 0 and len(records(cluster)) == 1, "the line was not written at all")
want(sent, "the line was not in the log after 10 s, and went in only when the pipe ended")
finish("the line was written as it came")
