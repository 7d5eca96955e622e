"""Real validators on loopback, and a gateway that writes to them."""
import base64, collections, hashlib, http.client, json, random, shutil, signal, socket, tempfile, threading, uuid

import yaml
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat, load_pem_private_key

from check import *

SLOW = {"sync": "10ms", "mib_per_s": 11}


def new_id():
    return uuid.UUID(int=time.time_ns() // 10**6 << 80 | 7 << 76 | random.getrandbits(12) << 64 | 2 << 62 | random.getrandbits(62))


def public_bytes(secret):
    return secret.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)


class Validator:
    def __init__(self, cluster, name, port, folder=None):
        self.cluster, self.name, self.host, self.port, self.process = cluster, name, "127.0.0.1", port, None
        self.folder = folder or cluster.folder / name
        self.config, self.data, self.log = self.folder / "weir.yaml", self.folder / "data", self.folder / "stderr.txt"

    @property
    def url(self):
        return f"http://{self.host}:{self.port}"

    def configure(self, **keys):
        self.config.write_text(yaml.safe_dump(yaml.safe_load(self.config.read_text()) | keys))

    def start(self, *wrapper, stderr=None):
        with open(self.log, "ab") as log:
            self.process = spawn(*wrapper, WEIR, "serve", "--config", self.config, stdout=log, stderr=stderr or log)

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait(60)

    def alive(self):
        return self.process is not None and self.process.poll() is None

    def last_words(self):
        return (self.log.read_text().strip().splitlines() or [""])[-1][-300:]

    def send(self, path, body=None, timeout=7):
        link = http.client.HTTPConnection(self.host, self.port, timeout=timeout)
        link.request("GET" if body is None else "POST", path, body and json.dumps(body), {"Authorization": "Bearer " + self.cluster.token})
        return link

    def call(self, path, body=None, timeout=7):
        """The HTTP status and the JSON of an answer, or (0, {}) if none came."""
        try:
            return receive(self.send(path, body, timeout))
        except OSError:
            return 0, {}

    def status(self):
        code, status = self.call("/v1/status", timeout=1)
        return status if code == 200 else {}

    def ready(self):
        return self.call("/readyz", timeout=1)[0] == 200

    def faults(self, **faults):
        need(self.call("/v1/lab", faults or {"mute": []})[0] == 200, f"{self.name} took no lab faults")

    def write(self, payload=b"x", id=None, timeout=7):
        id = id or new_id()
        answer = self.call(f"/v1/write?epoch={self.cluster.epoch}", self.cluster.sign(id, payload), timeout)[1]
        if answer.get("outcome") == "committed":
            self.cluster.acked.setdefault(str(id), answer["position"])
        return (answer if "outcome" in answer else {"outcome": "unknown", "reason": "no answer"}) | {"id": id}


def receive(link):
    try:
        answer = link.getresponse()
        text = answer.read()
        return answer.status, json.loads(text) if text.startswith((b"{", b"[")) else {}
    except (OSError, http.client.HTTPException):
        return 0, {}
    finally:
        link.close()


class Cluster(list):
    """Laid out by `weir init`, as an operator would. `lab` is the lab section, if the fault hooks are needed."""

    epoch = 1

    def __init__(self, count=3, lab=None, name="a", host="127.0.0.1"):
        self.folder, self.lab, self.acked = ROOT / name, lab, {}
        self.profile, self.key = self.folder / "profile.yaml", ROOT / "shop.key"
        self.env = os.environ | {"WEIR_PROFILE": str(self.profile), "WEIR_KEY": str(self.key)}
        super().__init__(Validator(self, f"v{i + 1}", next(ports)) for i in range(count))
        self.must("init", "--dir", self.folder, "--no-client-tls", *(f"{v.name}={host.format(v.name)}:{v.port}" for v in self))
        self.token = yaml.safe_load(self.profile.read_text())["token"]
        for v in self if lab is not None else []:
            v.configure(lab=lab)

    def found(self, *flags):
        """Starts those that are not running, founds the log and registers the gateway `shop`."""
        for v in self:
            v.alive() or v.start()
        self.must("found", "--wait", "30s", *["--lab"] * (self.lab is not None), *flags)
        if not self.key.exists():
            self.must("gateway", "keygen", "shop", "--out", self.key)
        self.must("gateway", "add", "shop", "--key", self.key)
        self.secret = load_pem_private_key(self.key.read_bytes()[self.key.read_bytes().index(b"-----"):], None)
        self.log_id = uuid.UUID(self[0].call("/v1/info")[1]["log_id"])
        return self

    def weir(self, *words, input="", timeout=90):
        return subprocess.run([WEIR, *map(str, words)], env=self.env, input=input, capture_output=True, text=True, timeout=timeout)

    def must(self, *words, **options):
        done = self.weir(*words, **options)
        need(done.returncode == 0, f"weir {words[0]} exited with {done.returncode}: {done.stderr.strip()[-300:]}")
        return done.stdout

    def sign(self, id, payload):
        signature = self.secret.sign(b"weir-write-v1\0" + self.log_id.bytes + b"\x04shop" + id.bytes + payload)
        return {"gateway": "shop", "id": str(id), "payload": base64.b64encode(payload).decode(), "signature": base64.b64encode(signature).decode()}

    def write(self, payload=b"x", id=None, among=None, seconds=15):
        """Retries under one ID, as a gateway would. The last answer."""
        id, end = id or new_id(), time.monotonic() + seconds
        while (answer := random.choice(among or self).write(payload, id, 2))["outcome"] not in ("committed", "invalid") and time.monotonic() < end:
            time.sleep(0.02)
        return answer

    def fill(self, count, size=16):
        for _ in range(count):
            answer = self.write(os.urandom(size))
            need(answer["outcome"] == "committed", f"a plain write got {answer}")

    def leader(self, among=None, seconds=15):
        leads = lambda v: v.alive() and (s := v.status()).get("phase") == "leader" and s["ready"]
        found = wait(lambda: next(filter(leads, among or self), None), seconds)
        need(found, f"no leader within {seconds} s")
        return found

    def whole(self, seconds=30, count=None):
        """Whether a leader comes to see every validator as a current voter."""
        def test():
            views = [s["validators"] for v in self if v.alive() and (s := v.status()).get("phase") == "leader"]
            return any(len(view) == (count or len(self)) and all(p["voter"] and p["current"] for p in view) for view in views)
        return wait(test, seconds, 0.1)


class Load(threading.Thread):
    """One gateway that writes without end, one write at a time, and notes when it was acknowledged."""

    def __init__(self, cluster, among=None, size=16, pause=0.01):
        super().__init__(daemon=True)
        self.among, self.size, self.pause, self.going = among or cluster, size, pause, True
        self.times, self.failures = [time.monotonic()], []
        self.start()

    def run(self):
        while self.going:
            answer = random.choice(self.among).write(os.urandom(self.size), timeout=2)
            if answer["outcome"] == "committed":
                self.times.append(time.monotonic())
            else:
                self.failures.append(answer["reason"])
            time.sleep(self.pause)

    def stop(self):
        """The longest time without an acknowledgement."""
        times = self.times + [time.monotonic()]
        self.going = False
        self.join()
        return max(b - a for a, b in zip(times, times[1:]))


def restore(cluster, backup, *flags):
    """Stops the cluster, and makes a new one from a backup, as docs/backup.md says. Later writes name its epoch."""
    for v in cluster:
        v.alive() and v.stop()
        shutil.rmtree(v.data)
        v.data.with_suffix(".journal").unlink(missing_ok=True)
    cluster.must("restore", backup, "--config", cluster[0].config, "--confirm-keys", "--token-sha256", hashlib.sha256(cluster.token.encode()).hexdigest(), *flags)
    for v in cluster:
        v.start()
    need(cluster.whole(), "the restored cluster did not come up")
    cluster.epoch = cluster[0].call("/v1/info")[1]["epoch"]


def records(cluster, *flags):
    found = [json.loads(line) for line in cluster.must("read", "--json", *flags).splitlines()]
    return [r | {"payload": base64.b64decode(r["payload"] or "")} for r in found]


def times_in_log(cluster):
    return collections.Counter(r["payload"].decode(errors="replace") for r in records(cluster))


APART = ["unshare", "-n" if os.getuid() == 0 else "-rn", "sh", "-c", 'ip link set lo up; exec "$@"', "sh"]  # on a network of its own


def beside(v):
    """What runs a command on the network of a validator that was started APART."""
    need(wait(lambda: os.readlink(f"/proc/{v.process.pid}/exe") == str(WEIR), 10), f"{v.name} did not start")
    return ["nsenter", "-t", str(v.process.pid), "-n", *([] if os.getuid() == 0 else ["-U", "--preserve-credentials"])]


def run(cluster, wrapper, *words, env={}):
    return subprocess.run([*wrapper, WEIR, *map(str, words)], env=cluster.env | env, input="", capture_output=True, text=True, timeout=90)
