"""A log was trimmed a few times before it got an archive, which so holds only the IDs of those records, in a few objects. Later the log forgets them.
The bucket takes 0.7 s for each request. A lookup of such an ID may be repeated when it gets `over_capacity`, and must come to an answer.

With --control the bucket takes 0.2 s."""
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
        if slow:
            time.sleep(slow)
        if not query:
            return self.answer(objects[name])
        names = [name for name in sorted(objects) if name.startswith(urllib.parse.parse_qs(query)["prefix"][0])]
        self.answer(f"<ListBucketResult>{''.join(f'<Contents><Key>{name}</Key></Contents>' for name in names)}</ListBucketResult>".encode())


store = http.server.ThreadingHTTPServer(("127.0.0.1", next(ports)), Store)
store.handle_error = lambda *_: None
threading.Thread(target=store.serve_forever, daemon=True).start()
os.environ |= {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
c = Cluster(3, lab={}).found()
for _ in range(6):
    c.fill(5)
    last = c.write()
    c.must("trim", "--through", last["position"], "--yes")
    time.sleep(1)
c.must("archive", "set", f"s3://vault/weir?endpoint=http://127.0.0.1:{store.server_port}&region=us-east-1", "--no-encryption")
c.fill(5)
c.must("archive", "status", "--wait", "1m")
c.must("retention", "--remember-ids", "0", "--yes")
v = c.leader()
need(wait(lambda: v.write(b"x", last["id"]).get("reason") == "too_old", 30), "the ID was not forgotten")
count = sum(name.startswith("weir/ids/") for name in objects)
print(count, "objects of IDs")

slow, began, answers = 0.2 if "--control" in sys.argv else 0.7, time.monotonic(), collections.Counter()
while time.monotonic() < began + 45:
    code, answer = v.call(f"/v1/lookup?gateway=shop&id={last['id']}", timeout=15)
    if code == 200:
        finish(f"the lookup found position {answer['position']} after {time.monotonic() - began:.0f} s")
    answers[answer.get("reason", code)] += 1
    need(code in (429, 503), f"the lookup got {code} {answer}")
    time.sleep(answer.get("retry_after_ms", 200) / 1000)
insist(False, f"{count} objects take {count * slow:.1f} s to fetch, but the lookups of 45 s all got {dict(answers)}")
