"""After an outage, 48 MiB wait for a link of 0.5 MiB/s. All three validators upload them at once, and the archive does not move.

--control has one validator. --mtu gives loopback an Ethernet's packets, and so smaller socket buffers."""
from lab import *

CONTROL = "--control" in sys.argv
RATE = 1 << 19


def seaweed():
    folder = ROOT / "weed"
    folder.mkdir()
    first = random.randrange(31000, 32000, 10)  # its sockets in /tmp are named by these, so no other script draws from this range
    (folder / "s3.json").write_text(json.dumps({"identities": [{"name": "weir", "credentials": [{"accessKey": "test", "secretKey": "test"}], "actions": ["Admin"]}]}))
    flags = [f"-s3.config={folder}/s3.json"]
    for i, part in enumerate(["master", "volume", "filer", "s3"]):
        flags += [f"-{part}.port={first + 2 * i}", f"-{part}.port.grpc={first + 2 * i + 1}"]
        atexit.register(pathlib.Path(f"/tmp/seaweedfs-{part}-grpc-{first + 2 * i + 1}.sock").unlink, missing_ok=True)
    spawn("weed", "server", f"-dir={folder}", "-ip=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=50", "-volume.minFreeSpace=0",
          "-s3", "-s3.port.iceberg=0", f"-s3.localSocket={folder}/s3", f"-filer.localSocket={folder}/filer", *flags,
          env=os.environ | {"WEED_MASTER_VOLUME_GROWTH_COPY_1": "1"}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    put = lambda path: subprocess.call(["curl", "-sfo", "/dev/null", "--noproxy", "*", "-m", "5", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "test:test",
                                        "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-X", "PUT", f"http://127.0.0.1:{first + 6}/{path}"]) == 0
    need(wait(lambda: (put("vault"), put("vault/probe"))[1], 60, 0.5), "SeaweedFS did not start")
    return first + 6


class Link:
    """One line to the store, which all validators share. Uploads get RATE bytes a second in all."""

    def __init__(self, to):
        self.to, self.up, self.sent, self.free, self.lock = to, True, 0, 0, threading.Lock()
        self.port, self.listener = next(ports), socket.socket()
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        self.listener.bind(("127.0.0.1", self.port))
        self.listener.listen(128)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while near := self.listener.accept()[0]:
            far = socket.socket()
            if not self.up or far.connect_ex(("127.0.0.1", self.to)):
                near.close()
                continue
            for ends in (near, far, True), (far, near, False):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink, capped):
        try:
            while (data := source.recv(16384)) and self.up:
                if capped:
                    with self.lock:
                        self.free = until = max(self.free, time.monotonic()) + len(data) / RATE
                        self.sent += len(data)
                    time.sleep(max(until - time.monotonic(), 0))
                sink.sendall(data)
        except OSError:
            pass
        for end in source, sink:
            try: end.shutdown(socket.SHUT_RDWR)
            except OSError: pass


if "--mtu" in sys.argv:
    tool("ip", "link", "set", "lo", "mtu", 1500)
link = Link(seaweed())
os.environ |= {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
c = Cluster(1 if CONTROL else 3).found()
c.fill(3)
c.must("archive", "set", f"s3://vault/weir?endpoint=http://127.0.0.1:{link.port}&region=us-east-1", "--no-encryption")
link.up = False
c.fill(200, 250_000)
link.up = True
link.sent, began, archive = 0, time.monotonic(), lambda: c.leader().status()["archive"]
before = archive()["position"]
caught_up = wait(lambda: archive()["position"] == 203, 360, 1)
print(archive().get("message"), [v.last_words() for v in c])
want(caught_up, f"48 MiB waited, which is 96 s of the link; in 360 s the validators sent {link.sent >> 20} MiB, and archived {archive()['position'] - before} records")
finish(f"the archive caught up in {time.monotonic() - began:.0f} s")
