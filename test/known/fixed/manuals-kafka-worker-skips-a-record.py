"""The worker that docs/kafka.md shows is stopped while it handles a record, by each signal in turn, and started again. It must handle every record.

With --control it lets its client store the offsets, as kcat does, and so skips the record at which it is interrupted."""
from lab import *
import re

cluster = Cluster(1)
broker = f"127.0.0.1:{next(ports)}"
cluster[0].configure(listen=yaml.safe_load(cluster[0].config.read_text())["listen"] | {"kafka": broker})
cluster.found()
cluster.must("write", "--new-job", input="".join(f"{i}\n" for i in range(1, 41)))
shown = re.search(r"(?s)```python\n(.*?)```", pathlib.Path("docs/kafka.md").read_text())[1]
program = shown.replace("v1:7404", broker).replace('"SASL_SSL"', '"SASL_PLAINTEXT", "session.timeout.ms": 6000').replace('"ssl.ca.location": "ca.crt",', "")
if "--control" in sys.argv:
    program = program.replace("False", "True").replace("consumer.store_offsets(message)", "pass")
(ROOT / "worker.py").write_text("""
import os, signal, sys, time
signal.signal(signal.SIGINT, signal.default_int_handler)
def handle(payload):
    if int(payload) == int(sys.argv[1]):
        os.kill(os.getpid(), int(sys.argv[2]))
        time.sleep(600)
    os.write(1, payload + b"\\n")
""" + program)
start = lambda *stop: spawn(sys.executable, ROOT / "worker.py", *stop, env=os.environ | {"WEIR_TOKEN": cluster.token}, stdout=open(ROOT / "handled", "a"))
handled = lambda: set(map(int, (ROOT / "handled").read_text().split()))
for at, how in (10, signal.SIGINT), (20, signal.SIGTERM), (30, signal.SIGKILL):
    worker = start(at, int(how))
    need(wait(lambda: worker.poll() is not None, 180) and at - 1 in handled(), f"the worker did not get to record {at}")
start(0, 0)
need(wait(lambda: 40 in handled(), 180), "the last worker did not get to the end")
want(len(handled()) == 40, f"no run handled the records {sorted(set(range(1, 41)) - handled())}")
finish("every record was handled")
