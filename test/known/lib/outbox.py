"""A real `weir outbox`."""
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from cluster import *


class Outbox:
    def __init__(self, cluster, *flags, name="outbox", folder=None):
        self.cluster, self.flags, self.port, self.local = cluster, flags, next(ports), threading.local()
        self.folder, self.log = folder or ROOT / name, ROOT / f"{name}.txt"
        cluster.must("outbox", "init", "--dir", self.folder)

    def start(self, *flags, program=WEIR, wrapper=(), env={}):
        """Whether it came to listen."""
        with open(self.log, "ab") as log:
            self.process = spawn(*wrapper, program, "outbox", "--dir", self.folder, "--listen", f"127.0.0.1:{self.port}", *self.flags, *flags,
                                 env=self.cluster.env | env, stdout=log, stderr=log)
        self.token = ""
        wait(lambda: not self.alive() or self.call("GET", "/healthz", timeout=1)[0] == 200, 20, 0.02)
        if self.alive():
            self.token = (self.folder / "token").read_text().strip()
        return self.alive()

    def alive(self):
        return self.process.poll() is None

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        return self.process.wait(60)

    def last_words(self):
        return (self.log.read_text().strip().splitlines() or [""])[-1][-300:]

    def call(self, method, path, body=None, timeout=10):
        """The HTTP status and the JSON of an answer, or (0, {}) if none came."""
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        try:
            link.request(method, path, body, {"Authorization": "Bearer " + self.token})
        except OSError:
            return 0, {}
        return receive(link)

    def put(self, reference, payload=None, query="", **options):
        return self.call("PUT", "/v1/outbox/" + urllib.parse.quote(reference, safe="") + query, reference.encode() if payload is None else payload, **options)

    def get(self, reference):
        return self.call("GET", "/v1/outbox/" + urllib.parse.quote(reference, safe=""))[1]

    def cancel(self, reference):
        return self.call("DELETE", "/v1/outbox/" + urllib.parse.quote(reference, safe=""))

    def status(self):
        return self.call("GET", "/v1/status")[1]

    def drained(self, seconds=30):
        return wait(lambda: self.status().get("waiting") == 0, seconds)

    def put_all(self, prefix, count, size, callers=8):
        """Payloads that begin with their reference and do not compress. One caller keeps their order."""
        def put(i):
            reference = f"{prefix}-{i}"
            return self.put(reference, (reference + " ").encode() + os.urandom(size - len(reference) - 1))[0] in (200, 202)
        with ThreadPoolExecutor(callers) as pool:
            need(all(pool.map(put, range(count))), f"the outbox did not take {count} transfers: {self.last_words()}")
