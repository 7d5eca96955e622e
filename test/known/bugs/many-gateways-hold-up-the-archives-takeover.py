"""A log with half a million gateways is archived in a healthy bucket, which takes 0.2 s for each request. The validator that uploads is killed, under a light load.
Another must take over within 15 s. But the archive stands still for about a minute, and that grows with the number of gateways: what a disaster would lose
is no longer "only seconds".

Cause: round.scrub (internal/archive/scrub.go) has each process, in its first round, read both copies of every page of gateways, one by one,
before Uploader.Step uploads a record. Every other validator joins in meanwhile, and does the same.

--control  the log has a fiftieth of the gateways
--gateways N"""
import urllib.parse

from lab import *

count = int(sys.argv[sys.argv.index("--gateways") + 1]) if "--gateways" in sys.argv else 10_000 if "--control" in sys.argv else 500_000
objects, requests, slow = {}, [], 0


class Store(http.server.BaseHTTPRequestHandler):
    """As much of S3 as an archive uses."""
    protocol_version, disable_nagle_algorithm, log_message = "HTTP/1.1", True, lambda *_: None

    def answer(self, body):
        time.sleep(slow)
        requests.append((time.monotonic(), self.command, self.path))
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
        if not query:
            return self.answer(objects[name])
        names = [name for name in sorted(objects) if name.startswith(urllib.parse.parse_qs(query)["prefix"][0])]
        self.answer(f"<ListBucketResult>{''.join(f'<Contents><Key>{name}</Key></Contents>' for name in names)}</ListBucketResult>".encode())


store = http.server.ThreadingHTTPServer(("127.0.0.1", next(ports)), Store)
store.handle_error = lambda *_: None
threading.Thread(target=store.serve_forever, daemon=True).start()
os.environ |= {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
c = Cluster(3).found()
need(c.whole(), "the cluster did not become whole")
c.fill(5)
c.must("archive", "set", f"s3://vault/weir?endpoint=http://127.0.0.1:{store.server_port}&region=us-east-1", "--no-encryption")
c.must("archive", "status", "--wait", "1m")
key = base64.b64encode(public_bytes(c.secret)).decode()
for first in range(0, count, 1_000_000):
    (ROOT / "gateways.csv").write_text("name,public_key\n" + "".join(f"g{n},{key}\n" for n in range(first, min(first + 1_000_000, count))))
    c.must("gateway", "import", ROOT / "gateways.csv", "--yes", timeout=900)
need_pace(c.whole(60), "the cluster did not become whole")
need_pace(c.weir("archive", "status", "--wait", "5m", timeout=320).returncode == 0, "the gateways did not reach the archive")

slow, leader = 0.2, c.leader()
archive = lambda: leader.status().get("archive", {})


def upload():
    """How long a new record takes to reach the archive, up to a minute."""
    answer, began = c.write(among=[leader]), time.monotonic()
    need_pace(answer["outcome"] == "committed", f"a plain write got {answer}")
    wait(lambda: archive().get("position", 0) >= answer["position"], 60, 0.2)
    return time.monotonic() - began


usual, name = upload(), archive().get("uploader")
uploader = next((v for v in c if v.name == name != leader.name), None)
need_pace(uploader and usual < 25, "no follower uploads in good time")
uploader.stop()
killed = time.monotonic()
took = upload()
reads = sum(at > killed and method == "GET" and "/state/" in path for at, method, path in requests)
figure = f"with {count:,} gateways a record took {usual:.0f} s to reach the archive, and {took:.0f} s after the uploader was killed, with {reads} reads of the state"
want(took < 25, figure)
finish(figure)
