"""An outbox on a loopback port is stopped, and a process of another user listens there. A program then calls the outbox as the manual says.
It must not be told that its transfer was taken.

With --control the outbox keeps running."""
from lab import *

LISTEN = """
import os, socket, sys, encodings.idna
os.setuid(65534)
try:
    listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
except OSError:
    sys.exit()
print("listening", flush=True)
caller = listener.accept()[0]
caller.recv(4096)
caller.sendall(b'HTTP/1.1 202 Accepted\\r\\nContent-Length: 19\\r\\n\\r\\n{"state":"waiting"}')
sys.stdin.read()
"""
outbox = Outbox(Cluster(1).found())
need(outbox.start(), f"the outbox did not start: {outbox.last_words()}")
if "--control" not in sys.argv:
    outbox.stop(signal.SIGTERM)
other = spawn(sys.executable, "-c", LISTEN, outbox.port, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
if not other.stdout.readline():
    finish("another user could not take the outbox's port")
code = outbox.put("sale-1")[0]
want(code != 202, "another user took the stopped outbox's port, and a caller got 202 for a transfer that no outbox holds")
finish(f"the caller got {code}")
