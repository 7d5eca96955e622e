"""A healthy bucket takes 0.4 s for each request, and the log is idle. `weir gateway revoke` answers `timed_out` until the archive holds the command.
Once `weir archive status --wait` says that the archive holds everything, a repeat must be confirmed.

With --control the bucket takes 0.05 s."""
from lab import *
import urllib.parse

objects, slow = {}, 0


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
        time.sleep(slow)
        objects[self.path.removeprefix("/vault/")] = self.rfile.read(int(self.headers["Content-Length"]))
        self.answer(b"")

    def do_GET(self):
        name, _, query = self.path.removeprefix("/vault/").partition("?")
        time.sleep(slow)
        if not query:
            return self.answer(objects[name])
        names = [name for name in sorted(objects) if name.startswith(urllib.parse.parse_qs(query)["prefix"][0])]
        self.answer(f"<ListBucketResult>{''.join(f'<Contents><Key>{name}</Key></Contents>' for name in names)}</ListBucketResult>".encode())


store = http.server.ThreadingHTTPServer(("127.0.0.1", next(ports)), Store)
store.handle_error = lambda *_: None
threading.Thread(target=store.serve_forever, daemon=True).start()
os.environ |= {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
c = Cluster(3).found()
c.must("gateway", "keygen", "thief", "--out", ROOT / "thief.key")
c.must("gateway", "add", "thief", "--key", ROOT / "thief.key")
c.fill(5)
c.must("archive", "set", f"s3://vault/weir?endpoint=http://127.0.0.1:{store.server_port}&region=us-east-1", "--no-encryption")
c.must("archive", "status", "--wait", "1m")

slow = 0.05 if "--control" in sys.argv else 0.4
manifests = lambda: sum(name.startswith("weir/manifests/") for name in list(objects))
for attempt in 1, 2, 3:
    began, before = time.monotonic(), manifests()
    revoked = c.weir("gateway", "revoke", "thief")
    print(f"attempt {attempt}: exit code {revoked.returncode} after {time.monotonic() - began:.0f} s, {manifests() - before} new manifests")
    if revoked.returncode == 0:
        finish(f"attempt {attempt} was confirmed")
    print(c.must("archive", "status", "--wait", "1m").strip())
insist(False, f"the archive has long held the revocation, and the third attempt still says: {revoked.stderr}")
