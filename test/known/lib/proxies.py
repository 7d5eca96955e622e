"""What a check can put between clients and validators: a proxy that alters answers, and a thin line."""
import http.server

from cluster import *


class Proxy(http.server.ThreadingHTTPServer):
    """Forwards to a validator. `before(path, body)` may answer in its place, and `after(path, status, headers, body)` may alter the answer."""
    request_queue_size, daemon_threads = 512, True

    def __init__(self, cluster):
        self.before, self.after = lambda path, body: None, lambda path, *answer: answer
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                answer = proxy.before(self.path, body) or proxy.after(self.path, *proxy.forward(self.command, self.path, body, dict(self.headers)))
                if not answer:
                    self.close_connection = True
                    return
                self.send_response(answer[0])
                for name, value in (answer[1] | {"Content-Length": len(answer[2])}).items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(answer[2])

            do_POST, log_message = do_GET, lambda *_: None

        self.cluster = cluster
        super().__init__(("127.0.0.1", next(ports)), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def forward(self, method, path, body, headers):
        v = random.choice(self.cluster)
        link = http.client.HTTPConnection(v.host, v.port, timeout=15)
        try:
            link.request(method, path, body or None, headers)
            answer = link.getresponse()
            return answer.status, {k: v for k, v in answer.getheaders() if k.lower().startswith(("weir-", "content-type", "retry-"))}, answer.read()
        except (OSError, http.client.HTTPException):
            return 502, {}, b"bad gateway"
        finally:
            link.close()

    def handle_error(self, *_):
        pass


class Uplink:
    """One line in front of some validators. What clients send shares its rate, a packet at a time, and answers pass freely;
    `down` turns that round. While `deaf` is set, requests arrive and answers are lost with their connections."""

    def __init__(self, validators, mbit_per_s=0, down=False):
        self.down = down
        self.rate, self.deaf, self.sent, self.free_at, self.turn, self.flags = mbit_per_s * 1e6 / 8, False, 0, 0, threading.Lock(), []
        for v in validators:
            door = socket.socket()
            door.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            door.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
            door.bind(("127.0.0.1", next(ports)))
            door.listen(1024)
            self.flags += ["--endpoint", "http://127.0.0.1:%d" % door.getsockname()[1]]
            threading.Thread(target=self.accept, args=[door, v], daemon=True).start()

    def accept(self, door, v):
        while True:
            near = door.accept()[0]
            try:
                far = socket.create_connection((v.host, v.port))
            except OSError:
                near.close()
                continue
            for link in near, far:
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.pump, args=[near, far, True], daemon=True).start()
            threading.Thread(target=self.pump, args=[far, near, False], daemon=True).start()

    def pump(self, source, sink, upward):
        slow = self.rate and upward != self.down
        try:
            while (data := source.recv(1448 if slow else 65536)) and (upward or not self.deaf):
                if slow:
                    if (source if upward else sink).getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != 1:
                        break  # the client has given up, so its bytes no longer use the line
                    with self.turn:
                        self.sent += len(data)
                        due = self.free_at = max(self.free_at, time.monotonic() - 0.02) + len(data) / self.rate
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        except OSError:
            pass
        for link in source, sink:
            try:
                link.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        source.close()
