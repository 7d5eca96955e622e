"""Reads of one old object stall just as the retention wants to trim it. Nothing new is then archived for minutes, though the bucket takes uploads.

With --control the same object stalls, but there is no retention."""
from lab import *
import urllib.parse

objects, stalled = {}, set()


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
        self.answer(b"")

    def do_GET(self):
        name, _, query = self.path.removeprefix("/vault/").partition("?")
        if name in stalled:
            time.sleep(600)
        if not query:
            return self.answer(objects[name])
        names = [name for name in sorted(objects) if name.startswith(urllib.parse.parse_qs(query)["prefix"][0])]
        self.answer(f"<ListBucketResult>{''.join(f'<Contents><Key>{name}</Key></Contents>' for name in names)}</ListBucketResult>".encode())


store = http.server.ThreadingHTTPServer(("127.0.0.1", next(ports)), Store)
store.handle_error = lambda *_: None
threading.Thread(target=store.serve_forever, daemon=True).start()
os.environ |= {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
c = Cluster(3, lab={"segment_bytes": 1 << 20}).found()
c.must("archive", "set", f"s3://vault/weir?endpoint=http://127.0.0.1:{store.server_port}&region=us-east-1", "--no-encryption")
need(c.write(payload := os.urandom(64))["outcome"] == "committed", "no write committed")
c.fill(30, 100 << 10)
c.must("archive", "status", "--wait", "1m")
# The scrub of a real archive takes years to come round, so it is moved away from the first object.
for _ in range(30):
    c.must("retention", "--only-backed-up=false")  # any command has the archive upload at once
    c.fill(1), time.sleep(0.3)
archive = lambda: c.leader().status()["archive"]
victim = next(name for name, body in list(objects.items()) if "/records/" in name and payload in body)
stalled.add(victim)
if "--control" not in sys.argv:
    c.must("retention", "--max-bytes", "1MiB", "--yes")
load, worst, end = Load(c, pause=0.1), {"lag_seconds": 0}, time.monotonic() + 80
while time.monotonic() < end:
    worst = max(worst, archive(), key=lambda archive: archive["lag_seconds"])
    time.sleep(1)
load.stop()
want(worst["lag_seconds"] < 60, f"the archive fell {worst['lag_seconds']:.0f} s behind, and its problem was {worst.get('problem')}")
finish(f"the archive was at most {worst['lag_seconds']:.0f} s behind")
