"""`weir tail --consumer | script`, where the script runs its handler as another user, as with `sudo -u postgres psql`. The manual says that the tail then goes
by two seconds alone. But it sees the script's shell, which holds the pipe while it waits for its child, and takes that to be at work for ever.
So the last read never counts, and SIGTERM does not end the tail. A copy of `cat` that sets its user stands in for sudo.

With --control the script uses `exec`, so that no shell remains."""
from lab import *

cluster = Cluster(1).found()
cluster.must("consumer", "add", "books", "--shards", 1)
cluster.fill(1)
lag = lambda: wait(lambda: cluster[0].call("/v1/consumers")[1].get("consumers"), 60)[0]["lag"]
handler, program, profile = (shutil.copy(path, ROOT) for path in (shutil.which("cat"), WEIR, cluster.profile))
os.chown(handler, 2001, 2001)
os.chmod(handler, 0o4755)
os.chown(profile, 2000, 2000)
ROOT.chmod(0o755)
as_user = "setpriv", "--reuid=2000", "--regid=2000", "--clear-groups"
tail = spawn(*as_user, program, "tail", "--consumer", "books", env={"PATH": os.defpath, "WEIR_PROFILE": profile}, stdout=subprocess.PIPE)
script = spawn(*as_user, "sh", "-c", f"{'exec' * ('--control' in sys.argv)} {handler}; echo ended", stdin=tail.stdout, stdout=subprocess.PIPE)
need(script.stdout.readline(), "the handler got nothing")
want(wait(lambda: lag() == 0, 20), "the handler has waited for more for 20 s, and its last read does not count")
tail.terminate()
want(wait(lambda: tail.poll() is not None, 20), "the tail has not ended 20 s after SIGTERM")
finish("the last read counted, and the tail ended")
