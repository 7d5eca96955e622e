"""2,500 clients look up one record of 256 KiB and are slow to read the answer, on a validator with limits.buffered_bytes
of 16 MiB. Its memory must stay bounded. With --control they fetch the same record as a page. With --own they hold no
token, only the gateway's key."""
import collections, resource
from lab import *

CLIENTS, ALLOWED_MIB = 2500, 400
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
cluster = Cluster(1)
v = cluster[0]
v.configure(limits={"buffered_bytes": 16 << 20, "readers": 16})
cluster.found()
memory = lambda: next(int(line.split()[1]) for line in open(f"/proc/{v.process.pid}/status") if line.startswith("VmRSS")) // 1024
id = cluster.write(os.urandom(256 << 10))["id"]

path = "/v1/records?from=1" if "--control" in sys.argv else f"/v1/lookup?gateway=shop&id={id}"
request = f"GET {path} HTTP/1.1\r\nHost: weir\r\nAuthorization: Bearer {cluster.must('token', 'add', 'books').strip()}\r\n\r\n"
if "--own" in sys.argv:
    proof = cluster.secret.sign(b"weir-lookup-v1\0" + cluster.log_id.bytes + b"\x04shop" + id.bytes)
    body = json.dumps({"gateway": "shop", "id": str(id), "signature": base64.b64encode(proof).decode()})
    request = f"POST /v1/lookup/own HTTP/1.1\r\nHost: weir\r\nContent-Length: {len(body)}\r\n\r\n{body}"

before, peak, links, statuses = memory(), 0, [], collections.Counter()
for _ in range(CLIENTS):
    links.append(link := socket.socket())
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)  # a thin link
    link.settimeout(20)
    link.connect((v.host, v.port))
    link.sendall(request.encode())
    statuses[link.recv(12)[9:].decode() or "closed"] += 1
    peak = max(peak, memory())
figures = f"memory rose from {before} to {peak} MiB with limits.buffered_bytes of 16 MiB; the answers were {dict(statuses)}"
want(peak - before < ALLOWED_MIB, figures)
finish(figures)
