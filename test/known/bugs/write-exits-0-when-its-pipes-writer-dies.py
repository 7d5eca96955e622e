"""`export | weir write --job` exits with 0 when the export is killed between two lines. A shell without `pipefail` takes the job for done.
A pipe does not say how its writer has ended.

With --control the export is killed in the middle of a line."""
from lab import *

cluster = Cluster(1).found()
export = spawn("sh", "-c", "echo pay 1; echo pay 2; " + "printf 'pay 3'; " * ("--control" in sys.argv) + "kill -9 $$", stdout=subprocess.PIPE)
write = spawn(WEIR, "write", "--job", "payroll", "--created", CREATED, env=cluster.env, stdin=export.stdout)
want(write.wait(120) != 0, "the export was killed after two lines, and weir write exited with 0")
finish("weir write failed")
