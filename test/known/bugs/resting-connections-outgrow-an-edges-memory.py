"""Gateways each open a TLS connection to an edge, send one batch of 15 KB, and rest. A connection must then take about 10 KiB of the edge.
The script allows twice that, and leaves out the first 4,000 connections, which also pay for the edge's start.

With --control each sends a single write.
"""
from lab import *
import resource, ssl

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
cluster, port, cert, key = Cluster(3).found(), next(ports), ROOT / "tls.crt", ROOT / "tls.key"
subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=weir",
                "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", cert], check=True, capture_output=True)
edge = spawn(WEIR, "edge", "--listen", f"127.0.0.1:{port}", "--cert", cert, "--key", key, env=cluster.env | {"GOMAXPROCS": "4"}, stderr=subprocess.DEVNULL)
context, links, EACH = ssl.create_default_context(cafile=cert), [], 4000
kibibytes = lambda: int(open(f"/proc/{edge.pid}/statm").read().split()[1]) * os.sysconf("SC_PAGESIZE") >> 10
path, body = ("/v1/write", cluster.sign(new_id(), b"x")) if "--control" in sys.argv else \
    ("/v1/writes", {"writes": [cluster.sign(new_id(), bytes(11000))]})

def send(_=None):
    link = http.client.HTTPSConnection("127.0.0.1", port, timeout=60, context=context)
    try:
        link.request("POST", path, json.dumps(body).encode())
        answer = link.getresponse()
        answer.read()
    except OSError:
        return None
    links.append(link)
    return answer.status

def rest_more():
    with ThreadPoolExecutor(8) as pool:
        answered = sum(status is not None for status in pool.map(send, range(EACH)))
    need(answered > EACH * 0.9, f"only {answered} requests of {EACH} were answered")
    return kibibytes()

need(wait(lambda: send() == 200, 30), "the edge took no write")
first = rest_more()
each = (rest_more() - first) / EACH
figure = f"a resting connection took {each:.0f} KiB of the edge"
want(each <= 20, figure)
finish(figure)
