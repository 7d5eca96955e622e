"""A site is lost, and its log is restored at another. An outbox has one address, of a balancer that leads to the new site, or to the old one
while the new is down. The old site comes back by itself. An outage at the new site must not make the outbox pay transfers into the old log.

With --control the balancer leads only to the new site. With --old the outbox is of release 0.5.0.
"""
from lab import *
from shipped import listening

old = Cluster(3, lab={"outbox_turn": "2s"}).found()
old.fill(3)
old.must("backup", ROOT / "backup")
for v in old:
    v.stop()
new = Cluster(3, lab={"outbox_turn": "2s"}, name="b")
new.secret, new.log_id = old.secret, old.log_id
new.env["WEIR_LOG_ID"] = str(old.log_id)
for v in new:
    v.data.mkdir(exist_ok=True)
restore(new, ROOT / "backup", "--new-addresses")
port = next(ports)
servers = [f"server new-{v.name} {v.host}:{v.port} check inter 200" for v in new]
servers += [f"server old-{v.name} {v.host}:{v.port} check inter 200 backup" for v in old if "--control" not in sys.argv]
(ROOT / "haproxy.cfg").write_text("\n".join(["global", "nbthread 1", "maxconn 200", "listen weir", "mode tcp", f"bind 127.0.0.1:{port}", *servers, ""]))
spawn("haproxy", "-db", "-f", ROOT / "haproxy.cfg", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
outbox = Outbox(new, f"--endpoint={listening(port)}")
need(outbox.start(program=WEIR_0_5_0 if "--old" in sys.argv else WEIR), f"the outbox did not start: {outbox.last_words()}")
need(outbox.put("before")[0] in (200, 202) and outbox.drained(), "nothing commits in the restored log")
for v in old:
    v.start()
need(old.whole(), "the old site did not come back")
for v in new:
    v.stop(signal.SIGTERM)
need(outbox.put("during")[0] in (200, 202), "the outbox did not take a transfer")
paid = wait(lambda: {"before", "during"} & set(times_in_log(old)), 20, 0.5)
want(not paid, f"while the restored site is down, the outbox is in epoch {outbox.status()['epoch']}, and the old log has {paid}")
written = old.weir("write", "--endpoint", listening(port), "--key", old.key, "--epoch", new.epoch, "--wait", "3s", "by hand")
want(written.returncode != 0 and ("--control" in sys.argv or "never go back" in written.stderr), f"weir write exited with {written.returncode}: {written.stderr}")
finish("the outbox waited for the restored site")
