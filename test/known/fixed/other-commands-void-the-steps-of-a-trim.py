"""`weir trim` reads 150 objects back from a bucket that gives five a second, while another operator adds gateways one after another. The bucket loses the first object
just after it was read. A reading counts for ten seconds, so the trim must not pass on one that is over twenty seconds old.

With --control no gateway is added."""
from lab import *
import urllib.parse

objects, link, slow, lost_at = {}, threading.Lock(), False, None
keep = objects.__setitem__


def fetch(name):
    global lost_at
    body = objects[name]
    if slow and "/records/" in name:
        with link:
            time.sleep(0.2)
        if name == victim and not lost_at:
            lost_at = time.monotonic()
            del objects[name]
    return body


class Store(http.server.BaseHTTPRequestHandler):
    """As much of S3 as an archive uses."""
    protocol_version, disable_nagle_algorithm, log_message = "HTTP/1.1", True, lambda *_: None

    def answer(self, body, status=200, tag="0"):
        self.send_response(status)
        for header in ("Content-Length", len(body)), ("ETag", f'"{tag}"'), ("Last-Modified", self.date_time_string()):
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        name, _, query = self.path.removeprefix("/vault/").partition("?")
        if not query:
            return self.answer(fetch(name)) if name in objects else self.answer(b"<Error><Code>NoSuchKey</Code></Error>", 404)
        names = [name for name in sorted(objects) if name.startswith(urllib.parse.parse_qs(query)["prefix"][0])]
        self.answer(f"<ListBucketResult>{''.join(f'<Contents><Key>{name}</Key></Contents>' for name in names)}</ListBucketResult>".encode())

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        keep(self.path.removeprefix("/vault/"), body)
        self.answer(b"", tag=hashlib.md5(body).hexdigest())


store = http.server.ThreadingHTTPServer(("127.0.0.1", next(ports)), Store)
store.handle_error = lambda *_: None
threading.Thread(target=store.serve_forever, daemon=True).start()
os.environ |= {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
location = f"s3://vault/weir?endpoint=http://127.0.0.1:{store.server_port}&region=us-east-1"
c = Cluster(3, lab={"segment_bytes": 1 << 16}).found()
c.must("archive", "set", location, "--no-encryption")
need(c.write(payload := os.urandom(64))["outcome"] == "committed", "no write committed")
load = Load(c, size=2000, pause=0.05)
while sum("/records/" in name for name in list(objects)) < 150:
    c.must("retention", "--only-backed-up=false")  # any command has the archive upload at once
load.stop()
c.must("archive", "status", "--wait", "1m")
victim = next(name for name, body in list(objects.items()) if "/records/" in name and payload in body)

ended = []
slow, last = True, c.leader().status()["last_position"]
trim = lambda: c.weir("trim", "--through", last, "--yes", timeout=200).returncode == 0


def add_gateways():
    for name in map("shop-{}".format, itertools.count()):
        if ended:
            return
        c.weir("gateway", "keygen", name, "--out", ROOT / name)
        c.weir("gateway", "add", name, "--key", ROOT / name)
        time.sleep(0.2)


"--control" in sys.argv or threading.Thread(target=add_gateways, daemon=True).start()
trimming = threading.Thread(target=lambda: ended.append(wait(trim, 90)), daemon=True)
trimming.start()
if not wait(lambda: c[0].status().get("first_position", 1) > 1, 100, 0.2):
    finish("the trim did not pass")
age = time.monotonic() - lost_at
wait(lambda: not any(payload in file.read_bytes() for v in c for file in v.data.glob("log-segment-*") if file.exists()), 15, 1)
slow = False
read = c.weir("read", "--from", 1, "--limit", 1)
want(read.returncode == 0 or age < 20, f"the trim passed {age:.0f} s after the bucket had lost the object, and record 1 is gone: {read.stderr}")
trimming.join()
want(ended[0] and wait(lambda: c[0].status().get("first_position") == last + 1, 5), f"the trim through {last} ended with {ended}, and the log starts at {c[0].status().get('first_position')}")
finish(f"record 1 was trimmed after {age:.0f} s, and a read of it exited with {read.returncode}")
