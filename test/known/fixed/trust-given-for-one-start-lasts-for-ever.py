"""One voter is down, so the others are upgraded with `weir vouch --newest`, as the runbook says. After the upgrade, one of them is put back on a
snapshot and booted afresh. No write may be erased. Where `trust_own_disk` is on, the operator must be told."""
import cluster as library
from lab import *

library.WEIR = WEIR_0_4_0
c = Cluster(3).found()
v1, v2, v3 = c
need(c.whole(), "the cluster did not become whole")
c.fill(5)
v3.stop(signal.SIGTERM)

library.WEIR = WEIR
c.env["WEIR_LOG_ID"] = str(c.log_id)
for v in c:
    v.alive() and v.stop(signal.SIGTERM)
    v.configure(runtime_dir=f"/dev/shm/{v.name}", trust_own_disk=v is v3)
    v.start()
    if v is not v3:
        need(wait(v.status, 30), f"{v.name} did not start")
        insist(c.weir("vouch", "--config", v.config, "--newest", "--yes").returncode == 0, "no word for one start is taken")
    insist(wait(v.ready, 30) and c.write(among=[v])["outcome"] == "committed", f"{v.name} takes no writes after its upgrade")
need(c.whole() and wait(lambda: c.weir("upgrade", "finish").returncode == 0, 80, 1), "the upgrade did not finish")

want("trust_own_disk is on at v3," in c.must("status"), "the status does not name the setting")
want("weir_trusts_own_disk 1" in v3.send("/metrics").getresponse().read().decode(), "no metric shows the setting")
want("trust_own_disk" in c.weir("serve", "--check", "--config", v3.config).stderr and "trust_own_disk" in v3.log.read_text(), "the validator does not warn of the setting")

v1.stop(signal.SIGTERM)
snapshot = Snapshot(v1.data)
v1.start()
need(wait(v1.ready, 20) and c.whole(), "v1 did not come back")
v3.stop(signal.SIGTERM)
paid = c.write(b"paid", among=[v1, v2])
need(paid["outcome"] == "committed", "no write committed")
v1.stop(), v2.stop()
shutil.rmtree("/dev/shm/v1")
snapshot.roll_back()
v1.start(), v3.start()
later = c.write(b"paid later", among=[v1, v3], seconds=10)
want(later.get("position") != paid["position"], f"two writes were acknowledged at position {paid['position']} of epoch 1")
finish(f"the later write was {later['outcome']}")
