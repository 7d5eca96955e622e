"""A job of `weir write` is killed, and is never run again. A second job with the same text, from a pipe, must add its own record.
With --control each job gives its own ID."""
from lab import *

cluster = Cluster(1).found()
flags = lambda: ["--id", new_id()] if "--control" in sys.argv else []
first = spawn(WEIR, "write", *flags(), env=cluster.env, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
first.stdin.write(b"pay 12.50\n")
first.stdin.flush()
need(wait(lambda: times_in_log(cluster)["pay 12.50"], 10), "the first job wrote nothing")
first.kill()
first.wait()
second = cluster.weir("write", *flags(), input="pay 12.50\n")
want(second.returncode or times_in_log(cluster)["pay 12.50"] == 2, "the second job exited with 0, and added no record")
finish(f"the second job exited with {second.returncode}, and was not taken for the first")
