"""A forgotten ID's time matches eight objects of the archive, as after a backlog, and its record lies in the last of them. The bucket gives an object in two seconds, as downloads go in a rush.
A lookup searches up to eight objects, and may be repeated when it gets `over_capacity`. It must come to an answer.

With --control the record lies in the fourth object. --old runs release 0.5.0."""
from lab import *
import urllib.parse

objects, slow = {}, False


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
        if slow and "/records/" in name:
            time.sleep(len(objects[name]) / (8 << 20))  # two seconds for a whole object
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
c = Cluster(3, lab={}).found()
now = new_id().int >> 80 << 80
written = {}
for _ in range(124 * 4):
    id, payload = uuid.UUID(int=now | new_id().int % (1 << 80)), os.urandom(250 << 10)
    need(c.write(payload, id)["outcome"] == "committed", "a write failed")
    written[payload[1000:1032]] = id
c.must("archive", "set", f"s3://vault/weir?endpoint=http://127.0.0.1:{store.server_port}&region=us-east-1", "--no-encryption")
c.must("archive", "status", "--wait", "1m")
c.must("retention", "--remember-ids", "0", "--yes")
need(wait(lambda: c.weir("trim", "--through", len(written), "--yes").returncode == 0, 60), "the trim failed")

large = [body for name, body in sorted(objects.items()) if "/records/" in name and len(body) > 1 << 20]
need_luck(len(large) == 8, f"the archive has {len(large)} large objects")  # a second validator may have uploaded them too
holder = large[3 if "--control" in sys.argv else 7]
id = next(id for piece, id in reversed(written.items()) if piece in holder)
v = c.leader()
need(wait(lambda: v.write(b"x", id).get("reason") == "too_old", 30), "the ID was not forgotten")

slow, began, answers = True, time.monotonic(), collections.Counter()
while time.monotonic() < began + 60:
    code, answer = v.call(f"/v1/lookup?gateway=shop&id={id}", timeout=15)
    if code == 200:
        finish(f"the lookup found position {answer['position']} after {time.monotonic() - began:.0f} s")
    answers[answer.get("reason", code)] += 1
    need(code in (429, 503), f"the lookup got {code} {answer}")
    time.sleep(answer.get("retry_after_ms", 200) / 1000)
insist(False, f"eight objects take 16 s to fetch, but the lookups of 60 s all got {dict(answers)}")
