"""A validator goes back to a snapshot from when it was the only voter. It must not serve its old log, nor acknowledge what is then lost.

    (no flag)    the log began on v1 alone, and v2 and v3 were added; they are out of v1's reach for its first seconds
    --restored   the snapshot is of v1 just after `weir restore`, in a cluster of three
    --linked     with either: nothing is out of reach
    --far        with --linked alone: v1 is 150 ms from the others, there and back
    --control    with either: the folder comes back as a plain copy, and not as a snapshot
"""
from lab import *

control = "--control" in sys.argv
import contextlib, queue
restored, far = "--restored" in sys.argv, "--far" in sys.argv


def put_far_away(v, delay=0.075):
    """Moves a validator's peer port behind a relay that holds all bytes for a while, each way."""
    door, behind = socket.create_server((v.host, v.port + 2)), next(ports)
    v.configure(listen={"http": f"{v.host}:{v.port}", "grpc": f"{v.host}:{v.port + 1}", "peer": f"{v.host}:{behind}"})

    def pump(source, sink):
        held = queue.Queue()

        def deliver():
            with contextlib.suppress(OSError):
                for due, data in iter(held.get, None):
                    time.sleep(max(0, due - time.monotonic()))
                    sink.sendall(data)
                sink.shutdown(socket.SHUT_RDWR)

        threading.Thread(target=deliver, daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                held.put((time.monotonic() + delay, data))
        held.put(None)

    def accept():
        while near := door.accept()[0]:
            try:
                other = socket.create_connection((v.host, behind))
            except OSError:
                near.close()
                continue
            for pair in (near, other), (other, near):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=pair, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


if restored:
    cluster = Cluster(3).found()
    v1 = cluster[0]
    cluster.fill(5)
    cluster.must("backup", ROOT / "backup")
    for v in cluster:
        v.stop()
        shutil.rmtree(v.data)
    cluster.must("restore", ROOT / "backup", "--config", v1.config)
    earlier = Snapshot(v1.data)
    for v in cluster:
        v.start()
else:
    cluster = Cluster(1).found()
    v1 = cluster[0]
    cluster.fill(5)
    v1.stop(signal.SIGTERM)
    earlier = Snapshot(v1.data)
    v1.start()
    for name in "v2", "v3":
        cluster.append(v := Validator(cluster, name, next(ports)))
        cluster.must("init", "--dir", cluster.folder, "--add", f"{name}={v.host}:{v.port}")
        v.start()
        cluster.must("validator", "add", name, f"{v.host}:{v.port + 2}")
need(cluster.whole(), "the cluster did not come to three voters")
cluster.fill(20)
paid = cluster.write(b"paid")
epoch = v1.call("/v1/info")[1]["epoch"]

v1.stop()
earlier.roll_back(as_copy=control)
others = cluster[1:]
far and put_far_away(v1)
cluster.leader(others)
away = [] if "--linked" in sys.argv else others
for v in away:
    v.process.send_signal(signal.SIGSTOP)
v1.start()
code, taken, same, end = 0, [], False, time.monotonic() + 3
while v1.alive() and time.monotonic() < end and len(taken) < 5:  # as gateways that are retrying would
    same = same or v1.call("/v1/info")[1].get("epoch") == epoch
    if (answer := v1.write(b"on the old log", timeout=2))["outcome"] == "committed":
        taken.append(answer)
    if code != 404 and v1.status().get("phase") == "leader":
        code = v1.call(f"/v1/lookup?gateway=shop&id={paid['id']}", timeout=2)[0]
    time.sleep(0.002)
revoked = cluster.weir("gateway", "revoke", "shop", "--endpoint", v1.url, "--timeout", "1s") if code == 404 else None
for v in away:
    v.process.send_signal(signal.SIGCONT)
cluster.leader(others)
wait(lambda: not v1.alive(), 5)
print("v1", "runs" if v1.alive() else "has exited: " + v1.last_words()[-220:])
lost = [answer["position"] for answer in taken if others[0].call(f"/v1/lookup?gateway=shop&id={answer['id']}")[0] == 404]
want(code != 404, f"a lookup of the acknowledged write at position {paid['position']} got 404" + ", in the same epoch" * same)
want(not lost, f"{len(lost)} writes that v1 acknowledged at positions {lost} are not in the log")
want(not revoked or revoked.returncode or cluster.write(among=others)["outcome"] != "committed", "a revocation that v1 acknowledged is lost")
finish("the old folder served nothing, and acknowledged nothing")
