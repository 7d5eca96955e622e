"""Gateways each open a TLS connection to an edge that has 384 MiB and no flag for its limit, send one batch of 15 KB, and rest.
At 56 KiB each, the 8,000 would not fit. The edge must stay within its memory, and still serve the thousands that do fit.

With --control each sends a single write.
"""
from lab import *
import resource, ssl

MEBIBYTES = 384
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
cluster, port, cert, key = Cluster(3).found(), next(ports), ROOT / "tls.crt", ROOT / "tls.key"
subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=weir",
                "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", cert], check=True, capture_output=True)
edge = spawn(WEIR, "edge", "--listen", f"127.0.0.1:{port}", "--cert", cert, "--key", key, env=cluster.env | {"GOMAXPROCS": "4", "GOMEMLIMIT": f"{MEBIBYTES}MiB"}, stderr=subprocess.DEVNULL)
context, links, EACH = ssl.create_default_context(cafile=cert), [], 8000
kibibytes = lambda: int(open(f"/proc/{edge.pid}/statm").read().split()[1]) * os.sysconf("SC_PAGESIZE") >> 10
path, body = ("/v1/write", cluster.sign(new_id(), b"x")) if "--control" in sys.argv else \
    ("/v1/writes", {"writes": [cluster.sign(new_id(), bytes(11000))]})

def send(_=None):
    link = http.client.HTTPSConnection("127.0.0.1", port, timeout=60, context=context)
    try:
        link.request("POST", path, json.dumps(body).encode())
        answer = link.getresponse()
        answer.read()
    except (OSError, http.client.HTTPException):
        return None
    links.append(link)
    return answer.status

need(wait(lambda: send() == 200, 30), "the edge took no write")
with ThreadPoolExecutor(8) as pool:
    served = sum(status == 200 for status in pool.map(send, range(EACH)))
need(edge.poll() is None, "the edge exited")
figure = f"the edge served {served} connections, and holds {kibibytes() >> 10} MiB of its {MEBIBYTES}"
want(kibibytes() >> 10 <= MEBIBYTES and served >= 2000, figure)
finish(figure)
