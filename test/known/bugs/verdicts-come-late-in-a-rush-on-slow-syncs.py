"""In a rush on disks that sync in 50 ms, many verdicts come over a second after their deadline, with no lookup and no fault. A verdict waits for the client's
next question, and then for up to three commits in a row: the ingress's last request for floors, the leader's last command of them, and its own.

With --control there is no rush, and --sync=25ms gives faster disks."""
import datetime
from lab import *

sync = next((word[7:] for word in sys.argv if word.startswith("--sync=")), "50ms")
c = Cluster(3, lab={"sync": sync, "mib_per_s": 3}).found()
c.must("gateway", "deadline", "shop", "9s")
box = Outbox(c)
need(box.start(), box.last_words())
waits, rushing = [], "--control" not in sys.argv

def heavy(name):
    """A gateway that asks for more than its share, and obeys the hints."""
    key = ROOT / f"{name}.key"
    added = c.weir("gateway", "add", name, c.must("gateway", "keygen", name, "--out", key).strip())
    need_pace(added.returncode == 0, f"a gateway was not added as the rush grew: {added.stderr}")
    secret = load_pem_private_key(key.read_bytes()[key.read_bytes().index(b"-----"):], None)
    def send():
        while rushing:
            id, payload, began = new_id(), os.urandom(16000), time.monotonic()
            signature = secret.sign(b"weir-write-v1\0" + c.log_id.bytes + bytes([len(name)]) + name.encode() + id.bytes + payload)
            said = random.choice(c).call("/v1/write", {"gateway": name, "id": str(id), "payload": base64.b64encode(payload).decode(), "signature": base64.b64encode(signature).decode()})[1]
            waits.append((time.monotonic() - began) * (said.get("outcome") == "committed"))
            time.sleep(said.get("retry_after_ms", 0) / 1000)
    for _ in range(12):
        threading.Thread(target=send, daemon=True).start()

for i in range(12):
    heavy(f"heavy-{i}")

def pay(n):
    """One that has reached its outbox too late to be sent. Returns how long after its deadline the answer came."""
    time.sleep(n * 0.1)
    created = round(time.time() - 8.5, 3)
    link = http.client.HTTPConnection("127.0.0.1", box.port, timeout=60)
    link.request("PUT", f"/v1/outbox/sale-{n}?wait=15s", b"pay", {"Authorization": "Bearer " + box.token, "Weir-Created": datetime.datetime.fromtimestamp(created, datetime.UTC).isoformat(timespec="milliseconds")})
    said = receive(link)[1]
    return time.time() - created - 9 if said.get("reason") == "expired" or said.get("state") == "committed" else float("inf")

time.sleep(6)
waits.clear()
with ThreadPoolExecutor(200) as pool:
    after = sorted(pool.map(pay, range(200)))
rushing, done = False, sorted(filter(None, waits)) or [0]
figure = f"of 200 verdicts, {sum(t > 1 for t in after)} came over 1 s after the deadline; the median took {after[100]:.2f} s and the slowest {after[-1]:.2f} s"
figure += f"; the rush's commits took {done[len(done) // 2]:.2f} s, and {len(waits) - len(done)} of {len(waits)} writes were refused" * bool(waits)
want(after[-10] <= 1, figure)
finish(figure)
