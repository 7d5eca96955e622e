"""A bucket has any bandwidth, but takes 1.8 s to acknowledge an upload. The archive keeps up with 4 MB/s, until its uploader is away once, and another takes over.
It must then catch up again.

With --control the uploader stays. With --outage the bucket refuses reads for some seconds instead. --old runs release 0.5.0."""
from lab import *
import urllib.parse

objects, latency, refusing = {}, 0, False


class Store(http.server.BaseHTTPRequestHandler):
    """As much of S3 as an archive uses."""
    protocol_version, log_message = "HTTP/1.1", lambda *_: None

    def answer(self, body):
        self.send_response(200)
        for header in ("Content-Length", len(body)), ("ETag", '"0"'), ("Last-Modified", self.date_time_string()):
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)

    def do_PUT(self):
        objects[self.path.removeprefix("/vault/")] = self.rfile.read(int(self.headers["Content-Length"]))
        time.sleep(latency)
        self.answer(b"")

    def do_GET(self):
        name, _, query = self.path.removeprefix("/vault/").partition("?")
        if refusing:
            return self.send_error(403)
        if not query:
            return self.answer(objects[name])
        names = [name for name in sorted(objects) if name.startswith(urllib.parse.parse_qs(query)["prefix"][0])]
        self.answer(f"<ListBucketResult>{''.join(f'<Contents><Key>{name}</Key></Contents>' for name in names)}</ListBucketResult>".encode())


store = http.server.ThreadingHTTPServer(("127.0.0.1", next(ports)), Store)
store.handle_error = lambda *_: None
threading.Thread(target=store.serve_forever, daemon=True).start()
os.environ |= {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
c = Cluster(3).found()
c.must("archive", "set", f"s3://vault/weir?endpoint=http://127.0.0.1:{store.server_port}&region=us-east-1", "--no-encryption")
archive = lambda: c.leader().status()["archive"]
latency, loads = 1.8, [Load(c, size=250 << 10, pause=0.24) for _ in range(4)]
time.sleep(5)
if "--outage" in sys.argv:
    refusing = True
    need(wait(lambda: archive().get("problem"), 30), "the status showed no problem")
    time.sleep(5)
    refusing = False
elif "--control" not in sys.argv:
    uploader = next(v for v in c if v.name == archive()["uploader"])
    uploader.stop(signal.SIGTERM)
    need(wait(lambda: archive()["uploader"] != uploader.name, 45, 0.5), "nobody took over")
    uploader.start()

lags = []
for _ in range(15):
    time.sleep(5)
    lags.append(round((now := archive())["lag_seconds"]))
    print(now["lag_seconds"], now["position"], now["uploader"], now.get("problem"), len(c.acked))
need(len(c.acked) > 700, "the load was too light")
want(min(lags[-3:]) < 35, f"the archive's lag keeps growing, with no problem in the status: {lags[::2]} s")
finish(f"the archive's lags were {lags[::2]} s")
