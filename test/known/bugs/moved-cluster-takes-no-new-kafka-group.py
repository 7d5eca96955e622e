"""Every folder is moved to a new disk and vouched for, as the runbook says, and nothing is lost. From then on, for good, no new Kafka group can make its
consumer, so its clients get no record. docs/kafka.md says that a new group makes its own, and names only a restore and a forced recovery as exceptions.
Releases up to 0.6.0 had no such effect, and neither the runbook nor the changelog tells of it.

The cause is that neverLost in internal/protocol/state/growth.go counts a move's epoch. With --control the folders stay where they are."""
from lab import *

c = Cluster(3)
brokers = [f"127.0.0.1:{next(ports)}" for v in c]
for v, broker in zip(c, brokers):
    v.configure(runtime_dir=f"/dev/shm/{v.name}", listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": broker})
need(c.found().whole(), "the cluster did not become whole")
c.fill(5)
for v in c:
    v.stop(signal.SIGTERM)
for v in c:
    shutil.rmtree(f"/dev/shm/{v.name}")
    if "--control" not in sys.argv:
        shutil.copytree(v.data, v.folder / "copy"), shutil.rmtree(v.data)
        (v.folder / "copy").rename(v.data)
        c.must("vouch", "--config", v.config, "--yes")
    v.start()
need(c.whole(), "the cluster did not come back")
need(len(records(c)) == 5, "the move lost records")

login = {"security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "weir", "sasl.password": c.token}
reader = spawn("kcat", "-b", ",".join(brokers), "-G", "fraud", "-q", "-u", "-f", "%o\n", "-c", 5, *(f"-X{k}={v}" for k, v in login.items()), "weir-1",
               stdout=open(ROOT / "read", "w"), stderr=open(ROOT / "said", "w"))
wait(lambda: reader.poll() is not None, 40)
got = len((ROOT / "read").read_text().split())
want(got == 5, f"a new group got {got} of 5 records: {(ROOT / 'said').read_text()[-200:]}")
finish("the new group read the log")
