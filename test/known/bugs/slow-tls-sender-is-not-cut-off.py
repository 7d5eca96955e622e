"""On a TLS connection that has been used once, a client takes 45 s to send a request of 300 bytes. It must be cut off after 10 s.
With --control it does so on a new connection."""
import ssl
from lab import *

cluster = Cluster(1).found()
v = cluster[0]
subprocess.run(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {ROOT}/key -out {ROOT}/cert -subj /CN=weir".split(), check=True, capture_output=True)
v.stop(signal.SIGTERM)
v.configure(client_tls={"cert": f"{ROOT}/cert", "key": f"{ROOT}/key"})
v.start()
time.sleep(4)
link, incoming, outgoing = socket.create_connection((v.host, v.port), 10), ssl.MemoryBIO(), ssl.MemoryBIO()
tls = ssl._create_unverified_context().wrap_bio(incoming, outgoing)


def pump(step):
    while True:
        try:
            return step(), link.sendall(outgoing.read())
        except ssl.SSLWantReadError:
            link.sendall(outgoing.read())
            data = link.recv(65536)
            incoming.write(data) if data else incoming.write_eof()


def request():
    body = json.dumps(cluster.sign(new_id(), b"pay 12.50")).encode()
    tls.write(b"POST /v1/write HTTP/1.1\r\nHost: weir\r\nContent-Length: %d\r\n\r\n" % len(body) + body)


pump(tls.do_handshake)
if "--control" not in sys.argv:
    request()
    pump(lambda: tls.read(4096))
    time.sleep(0.2)
request()
record, began = outgoing.read(), time.monotonic()
try:
    for i in range(45):
        link.sendall(record[len(record) * i // 45:len(record) * (i + 1) // 45])
        time.sleep(1)
    answer = pump(lambda: tls.read(4096))[0].decode()
except OSError:
    finish(f"the slow sender was cut off after {time.monotonic() - began:.0f} s")
want('"committed"' not in answer, f"a request that took {time.monotonic() - began:.0f} s to arrive was not cut off, and got {answer.splitlines()[-1:]}")
finish("the slow request was turned away")
