"""The validator runs 0.3.0. A gateway's only outbox, which was never copied, holds one `lost` transfer, as after a restore.
It restarts after the log has trimmed its later transfers. It must go on sending.

With --control the validator runs this release."""
from lab import *

(v,) = cluster = Cluster(1).found()


def restart():
    v.stop(signal.SIGTERM)
    v.process = spawn(WEIR if "--control" in sys.argv else WEIR_0_3_0, "serve", "--config", v.config, stdout=open(v.log, "ab"), stderr=subprocess.STDOUT)
    need(wait(v.ready, 60), "the validator did not start")


cluster.must("gateway", "keygen", "other", "--out", ROOT / "other")
cluster.must("gateway", "add", "other", "--key", ROOT / "other")
box = Outbox(cluster)
pay = lambda reference: box.put(reference, query="?wait=6s", timeout=25)[1]
need(box.start("--endpoint", v.url + "/nowhere"), "the outbox did not start")
mark = b"damaged " + os.urandom(200).hex().encode()
box.put("damaged", mark)
box.stop(signal.SIGTERM)
for file in box.folder.rglob("*"):
    if file.is_file() and (at := file.read_bytes().find(mark)) >= 0:
        with open(file, "r+b") as f:
            f.seek(at + 20), f.write(b"!")
restart()
need(box.start() and pay("first").get("state") == "committed" and box.get("damaged")["state"] == "lost", f"no transfer is lost: {box.status()}")
held = []
for day in range(3):
    need(pay(f"sale-{day}").get("state") == "committed", f"no sale on day {day}")
    box.stop(signal.SIGTERM)
    last = json.loads(cluster.must("write", "--json", "--key", ROOT / "other", "another gateway's"))
    cluster.must("trim", "--through", last["position"], "--yes")
    need(wait(lambda: v.call(f"/v1/lookup?gateway=other&id={last['id']}")[0] == 410, 60, 0.2), "nothing was forgotten")
    time.sleep(1)
    restart()
    need(box.start(), "the outbox did not start")
    time.sleep(1)
    if (answer := pay(f"next-{day}")).get("state") != "committed":
        held.append(answer.get("reason") or answer)
        for notice in box.folder.rglob("OUTDATED"):
            day or print(notice.read_text())
            notice.unlink()
        wait(lambda: not box.status().get("forgot"), 10)
want(not held, f"{len(held)} of 3 restarts stopped the outbox: {held}")
finish("it went on after each restart")
