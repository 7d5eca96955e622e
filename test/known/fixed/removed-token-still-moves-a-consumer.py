"""The holder of a read token opens two gRPC calls, and sends their requests only after the token has been removed.
They claim a shard and move its cursor, so the real worker never gets the records that committed after the removal.

With --control the calls are opened after the removal.
"""
from lab import *

cluster = Cluster(3).found()
cluster.must("consumer", "add", "settlement", "--shards", "1", "--allow", "contractor")
token = max(cluster.must("token", "add", "contractor").split(), key=len)
host, port = yaml.safe_load(cluster.profile.read_text())["grpc"][0].rsplit(":", 1)

def frame(kind, flags, stream, body=b""):
    return len(body).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + body

def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)

def encode(fields):
    return b"".join(varint(k << 3) + varint(v) if isinstance(v, int) else varint(k << 3 | 2) + varint(len(v)) + v.encode() for k, v in fields.items())

def decode(message):
    rest, fields = iter(message), {}
    def number():
        return (byte := next(rest)) & 127 | (number() << 7 if byte > 127 else 0)
    for tag in rest:
        fields[tag >> 3] = bytes(itertools.islice(rest, number())).decode() if tag & 7 else number()
    return fields

class Call:
    """One gRPC call. Its headers leave at once, and its request when `ask` is called."""

    def __init__(self, method):
        headers = {":method": "POST", ":scheme": "http", ":path": "/weir.v1.Weir/" + method, ":authority": host,
                   "content-type": "application/grpc", "te": "trailers", "authorization": "Bearer " + token}
        block = b"".join(bytes([0, len(k)]) + k.encode() + bytes([len(v)]) + v.encode() for k, v in headers.items())
        self.link = socket.create_connection((host, int(port)), 10)
        self.link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0) + frame(4, 1, 0) + frame(1, 4, 1, block))
        self.answer, self.reader = None, threading.Thread(target=self.read, daemon=True)
        self.link.settimeout(None)
        self.reader.start()

    def read(self):
        frames = self.link.makefile("rb")
        while len(head := frames.read(9)) == 9:
            body = frames.read(int.from_bytes(head[:3], "big"))
            if head[3] == 6 and not head[4]:
                self.link.sendall(frame(6, 1, 0, body))
            elif head[3] == 0:
                self.answer = decode(body[5:])
            elif head[3] == 1 and head[4] & 1 or head[3] == 3:
                return

    def ask(self, fields):
        message = encode(fields)
        try:
            self.link.sendall(frame(0, 1, 1, b"\0" + len(message).to_bytes(4, "big") + message))
        except OSError:
            return None
        self.reader.join(10)
        return self.answer

def status_with_token(v):
    link = http.client.HTTPConnection(v.host, v.port, timeout=7)
    link.request("GET", "/v1/records", None, {"Authorization": "Bearer " + token})
    return receive(link)[0]

need(status_with_token(cluster[0]) == 200, "the new token does not read")
if "--control" not in sys.argv:
    claim, save = Call("Claim"), Call("Save")
time.sleep(1)
cluster.must("token", "remove", "contractor")
need(wait(lambda: all(status_with_token(v) == 401 for v in cluster), 10), "the token still reads")
time.sleep(45)  # longer than any limit on sending a request
if "--control" in sys.argv:
    claim, save = Call("Claim"), Call("Save")

cluster.fill(20)
end = cluster[0].call("/v1/records")[1]["cursor"]  # it holds only the log, the epoch and a position, so it is no secret
lease = claim.ask({1: "settlement", 3: "contractor"})
saved = lease and save.ask({1: "settlement", 3: lease[4], 4: lease[5], 5: end, 6: 1})
cluster.fill(1)

with open(ROOT / "applied", "w") as out:
    spawn(WEIR, "tail", "--json", "--consumer", "settlement", "--shard", "0", env=cluster.env, stdout=out)
applied = lambda: [json.loads(line)["position"] for line in (ROOT / "applied").read_text().split("\n")[:-1]]
need(wait(lambda: 21 in applied(), 20), "the worker did not reach the end")
want(not lease, "a removed token got the shard's lease")
want(not saved, "it saved a cursor")
want(len(applied()) == 21, f"the real worker got {len(applied())} of 21 records")
finish("the removed token was refused, and the worker got every record")
