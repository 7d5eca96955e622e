"""A client of HTTP/1.0 reads a page of 1,000 records. RFC 9112, 6.1, forbids a chunked answer to it, so the body that it reads to the connection's end must be
the page's JSON, or the request must be refused.

Cause: fasthttp chunks every body of unknown length, whatever the version (answerStream in internal/frontend/httpapi/read.go).

With --control the page has 10 records."""
from lab import *

c = Cluster(1).found()
c.must("write", "--new-job", input="".join(f"pay {i}\n" for i in range(1000)))
with socket.create_connection((c[0].host, c[0].port), timeout=10) as link:
    link.sendall(f"GET /v1/records?limit={10 if '--control' in sys.argv else 1000} HTTP/1.0\r\nAuthorization: Bearer {c.token}\r\n\r\n".encode())
    head, _, body = link.makefile("rb").read().partition(b"\r\n\r\n")
want(b" 200 " not in head or body.startswith(b"{"), f"the answer is {head.splitlines()[0]}, and its body begins {body[:24]}")
finish("the body is JSON")
