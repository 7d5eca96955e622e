"""A job ends by `enable.partition.eof`, as docs/kafka.md advises. It is `kcat -e`, on a log that takes about 50 writes a second from one gateway.
That gateway's records are in partition 0, and kcat reads partition 1, which is empty. It must end.

With --control the writes stop first. --old runs release 0.5.0.
"""
from lab import *

if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
cluster = Cluster(1)
address = f"127.0.0.1:{next(ports)}"
cluster[0].configure(listen=yaml.safe_load(cluster[0].config.read_text())["listen"] | {"kafka": address})
cluster.found()
load = Load(cluster, pause=0.02)
time.sleep(1)
"--control" in sys.argv and load.stop()
settings = ["security.protocol=SASL_PLAINTEXT", "sasl.mechanism=PLAIN", "sasl.username=weir", f"sasl.password={cluster.token}"]
began = time.monotonic()
job = spawn("kcat", "-C", "-b", address, "-t", "weir-2", "-p", 1, "-o", "beginning", "-e", "-u", *(f"-X{word}" for word in settings))
ended = wait(lambda: job.poll() is not None, 30)
insist(ended, "kcat -e had not reached the end of an empty partition after 30 s")
need(job.returncode == 0, "kcat failed")
finish(f"kcat ended after {time.monotonic() - began:.1f} s")
