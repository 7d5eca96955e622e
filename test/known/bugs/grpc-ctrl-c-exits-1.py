"""Ctrl-C during `weir read --grpc` must give exit code 130. --control uses HTTP."""
from lab import *

way = [] if "--control" in sys.argv else ["--grpc"]
cluster = Cluster(3).found()
cluster.must("write", input="".join(os.urandom(1000).hex() + "\n" for _ in range(20000)))
codes, words = collections.Counter(), set()
for i in range(20):
    read = spawn(WEIR, "read", *way, env=cluster.env, stdout=open(ROOT / "out", "w"), stderr=subprocess.PIPE, text=True)
    wait(lambda: (ROOT / "out").stat().st_size, 10, 0.001)
    time.sleep(i / 400)
    read.send_signal(signal.SIGINT)
    said = read.communicate()[1].strip()
    codes[read.returncode] += 1
    read.returncode in (0, 130) or words.add(said)
want(not words, f"interrupted reads exited with {dict(codes)}: {words}")
finish(f"interrupted reads exited with {dict(codes)}")
