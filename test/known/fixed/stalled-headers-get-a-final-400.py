"""An outbox takes a transfer in an outage. The caller's repeat stalls for 12 s inside the name of a header. It must not get a final answer.

With --control it stalls for 3 s. With --old the outbox is 0.5.0."""
from lab import *

cluster = Cluster(3).found()
line = Proxy(cluster)
box = Outbox(cluster, "--endpoint", line.url)
need(box.start(program=WEIR_0_5_0 if "--old" in sys.argv else WEIR) and box.put("hello", query="?wait=9s")[0] == 200, "the outbox does not work")
line.before = lambda path, body: (502, {}, b"bad gateway")
need(box.put("sale-1")[0] == 202, "the outbox did not take the transfer")
request = f"PUT /v1/outbox/sale-1 HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {box.token}\r\nWeir-Created: {CREATED}\r\nContent-Length: 6\r\n\r\nsale-1".encode()


def repeat(cut):
    with socket.create_connection(("127.0.0.1", box.port), 20) as link:
        try:
            link.sendall(request[:cut])
            time.sleep(3 if "--control" in sys.argv else 12)
            link.sendall(request[cut:])
            return int(link.recv(4096)[9:12] or 0)
        except OSError:
            return 0


cuts = range(1, len(request), 4)
with ThreadPoolExecutor(len(cuts)) as pool:
    codes = collections.Counter(pool.map(repeat, cuts))
line.before = lambda path, body: None
need(box.drained(60), "the outbox did not drain")
want(not any(code // 100 == 4 for code in codes), f"good repeats that stalled got {dict(codes)}, and the transfer was then paid {times_in_log(cluster)['sale-1']} times")
finish(f"the repeats got {dict(codes)}")
