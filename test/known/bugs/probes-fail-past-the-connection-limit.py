"""Past limits.connections, the probes and /metrics must still work. With the limit full, 5,000 more clients a second connect,
and send nothing. With --control 300 a second do."""
import resource, struct
from lab import *

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
RATE, LIMIT, REQUEST = 300 if "--control" in sys.argv else 5000, 200, b"GET /v1/info HTTP/1.1\r\nHost: x\r\n\r\n"
cluster = Cluster(1)
cluster[0].configure(limits={"connections": LIMIT})
v = cluster.found()[0]
held, late = [], collections.deque(maxlen=900)
for _ in range(LIMIT + 1):
    held.append(link := socket.create_connection((v.host, v.port)))
    link.sendall(REQUEST)
    if b" 503 " in link.recv(4096):
        break
else:
    need(False, "the limit was not reached")


def arrive():
    for turn in itertools.takewhile(lambda _: not codes, itertools.count()):
        time.sleep(max(0, began + turn / RATE - time.monotonic()))
        late.append(link := socket.create_connection((v.host, v.port)))
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))  # so that its port is free at once


began, codes = time.monotonic(), []
threading.Thread(target=arrive, daemon=True).start()
time.sleep(2)
codes = [(time.sleep(0.03), v.call(path)[0])[1] for path in ["/healthz", "/readyz", "/metrics"] * 30]
figure = f"with the limit full and {RATE} more connections a second, {codes.count(0)} of {len(codes)} probes were closed with no answer"
want(0 not in codes, figure)
finish(figure)
