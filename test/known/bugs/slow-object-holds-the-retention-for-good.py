"""A store takes 35 s to begin each read of one old object, as a cold tier may. It always answers, but the retention never passes that object, so the disks
fill.

This breaks the promise that a slow store stops no trim, and that a request may take two minutes. The cause is scrubPatience in internal/archive/stall.go:
the reading for a trim is given up after 30 s, and the next attempt is no more patient.

With --control such a read takes 20 s."""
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
            time.sleep(20 if "--control" in sys.argv else 35)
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
archive = lambda: c[0].status().get("archive", {})
victim = next(name for name, body in list(objects.items()) if "/records/" in name and payload in body)
stalled.add(victim)
c.must("retention", "--max-bytes", "1MiB", "--yes")
Load(c, pause=0.5)
want(wait(lambda: c[0].status().get("first_position", 0) > 1, 80, 1), f"nothing was trimmed in 80 s, and the archive's problem is {archive().get('problem')}")
finish("the retention passed the slow object")
