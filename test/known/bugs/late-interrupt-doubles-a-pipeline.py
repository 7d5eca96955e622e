"""A pipeline is stopped one process at a time: its writer dies, and `weir write` is interrupted a second later.
The whole pipeline is then run again, and no line must be written twice. With --control both are stopped at once."""
from lab import *

cluster = Cluster(1).found()
job = spawn(WEIR, "write", env=cluster.env, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
job.stdin.write(b"pay 1\n")
job.stdin.flush()
need(wait(lambda: times_in_log(cluster)["pay 1"], 10), "the job wrote nothing")
job.stdin.close()
"--control" in sys.argv or time.sleep(1)
job.send_signal(signal.SIGINT)
code = job.wait()
cluster.must("write", input="pay 1\npay 2\n")
want(times_in_log(cluster)["pay 1"] == 1, f"the first run exited with {code} before its interruption, and the second wrote its line again")
finish("each line is in the log once")
