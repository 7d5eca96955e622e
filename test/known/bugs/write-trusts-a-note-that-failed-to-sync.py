"""`weir write` fails to sync its note, is run again, and the power goes during that second run. The third must double no line.
Needs root. --control ends the first run by a kill, in place of the failed sync."""
from lab import *
import re

control = "--control" in sys.argv
cluster = Cluster(3, lab={"sync": "2ms", "mib_per_s": 11}).found()
volume = Volume("home", 320)
cluster.env["WEIR_STATE_DIR"] = str(volume.path / "notes")
lines = [b"pay-%d \n" % i for i in range(20000)]
count = lambda: cluster.leader().call("/v1/records?limit=1")[1]["last"]


def export(writer, part):
    try:
        writer.stdin.write(b"".join(part))
    except BrokenPipeError:
        pass


def start():
    return spawn(WEIR, "write", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, env=cluster.env, bufsize=0)


first = start()
export(first, lines[:100])
need(wait(lambda: count() == 100, 10), "the first lines did not commit")
control or volume.exhaust_pool()
export(first, lines[100:15000])
if control:
    time.sleep(0.3)
    first.kill()
need(wait(lambda: first.poll() is not None, 10), "the first run did not stop at its failed sync")
print("first run:", first.returncode, first.stderr.read().decode().strip().replace(str(ROOT), "")[-330:], "|", count(), "lines are in the log")
volume.extend_pool()

second = start()
export(second, lines[:18000])
need(wait(lambda: count() == 18000, 30), f"the second run wrote {count()} lines")
time.sleep(1)
volume.cut_power()
second.kill()
second.wait()
print("second run:", second.stderr.read().decode().strip())
volume.boot()

whole = b"".join(lines).decode()
third = cluster.weir("write", input=whole)
print("third run:", third.returncode, third.stderr.strip()[-400:])
if third.returncode == 2 and (advice := re.search(r"--resume (\S+)", third.stderr)):
    third = cluster.weir("write", "--resume", advice[1], input=whole)
    print("with --resume:", third.returncode, third.stderr.strip()[-400:])
log = [record["payload"].split(b" ")[0].decode() for record in records(cluster)]
want(len(log) == len(set(log)), f"{len(log) - len(set(log))} of {len(lines)} lines are in the log twice")
want(len(set(log)) == len(lines), f"{len(lines) - len(set(log))} lines are missing")
finish(f"all {len(lines)} lines are in the log once")
