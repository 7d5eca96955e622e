"""Sixteen idle outboxes behind the shipped nginx check in while a follower is paused. Each then takes a backlog, reports it, and is killed.
The follower resumes after 4 s, before nginx has resent anything. The status must still list every backlog, as `Silent`.

It needs a race. With --control nobody pauses."""
from lab import *

cluster = Cluster(3, lab={"sync": "2ms", "mib_per_s": 0.3}).found()
need(cluster.whole(), "the cluster did not become whole")
leader = cluster.leader()
follower = next(v for v in cluster if v is not leader)
way = ["--endpoint", nginx(cluster)]
boxes = {}
for name in [f"g{i}" for i in range(16)]:
    cluster.must("gateway", "keygen", name, "--out", ROOT / name)
    cluster.must("gateway", "add", name, "--key", ROOT / name)
    boxes[name] = box = Outbox(cluster, *way, "--check-every", "500ms", name="box-" + name)
    need(box.start(env={"WEIR_KEY": str(ROOT / name)}), box.last_words())
    need(box.put("first", query="?wait=20s", timeout=25)[0] == 200, "the first transfer did not commit")
quiet = time.monotonic() + 4


def chatter():  # other clients, so that nginx's turns do not fall in step with the outboxes
    while time.monotonic() < quiet:
        with socket.create_connection(("127.0.0.1", int(way[1].rsplit(":")[2]))) as s:
            s.sendall(b"GET /v1/info HTTP/1.0\r\n\r\n")
            time.sleep(random.random() / 200)


threading.Thread(target=chatter, daemon=True).start()
time.sleep(2)
"--control" in sys.argv or follower.process.send_signal(signal.SIGSTOP)
began = time.monotonic()
time.sleep(1.3)
with ThreadPoolExecutor(16) as pool:
    list(pool.map(lambda box: box.put_all("sale", 30, 20000, 2), boxes.values()))
time.sleep(max(0, began + 3.2 - time.monotonic()))
for box in boxes.values():
    box.stop()
shown = lambda: {name: leader.call("/v1/status/outbox?gateway=" + name)[1].get("waiting") for name in boxes}
time.sleep(0.4)
before = shown()
follower.process.send_signal(signal.SIGCONT)
time.sleep(8)
after = shown()
hidden = [name for name in boxes if before[name] and not after[name]]
want(not hidden, f"the status has dropped the backlog of {hidden}: first {before}, then {after}")
finish(f"first {before}, then {after}")
