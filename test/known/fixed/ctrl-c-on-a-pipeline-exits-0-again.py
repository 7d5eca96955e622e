"""Ctrl-C on `export | weir write` sometimes ends `weir write` with exit code 0, although the export was cut short.

It is a race, so it is tried up to 600 times. With --control `weir write` gets the signal 50 ms before the export does.
"""
from lab import *

cluster, codes, end = Cluster(3).found(), collections.Counter(), time.monotonic() + 90
while codes.total() < 600 and codes[0] < 5 and time.monotonic() < end:
    # As a shell does, both are put in one process group, and the group gets the terminal's signal.
    export = spawn("sh", "-c", "echo first; echo second; exec sleep 100", stdout=subprocess.PIPE, process_group=0,
                   preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    write = spawn(WEIR, "write", "--new-job", "--json", env=cluster.env, stdin=export.stdout, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, process_group=export.pid)
    export.stdout.close()
    need(write.stdout.readline() and write.stdout.readline(), "the first two lines did not commit")
    time.sleep(0.02)
    if "--control" in sys.argv:
        write.send_signal(signal.SIGINT)
        time.sleep(0.05)
    os.killpg(export.pid, signal.SIGINT)
    write.communicate(), export.wait()
    codes[write.returncode] += 1
want(not codes[0], f"{codes[0]} of {codes.total()} interrupted commands exited with 0")
finish(f"the exit codes were {dict(codes)}")
