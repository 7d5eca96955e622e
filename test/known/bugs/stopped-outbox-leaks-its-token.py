"""An outbox is stopped, and a process of another user listens on its port. A program then calls the outbox as the manual says.
That process must not get a token that works. With --control the outbox keeps running."""
from lab import *

LISTEN = """
import os, socket, sys
os.setuid(65534)
try:
    door = socket.create_server(("127.0.0.1", int(sys.argv[1])))
except OSError:
    sys.exit()
print("listening", flush=True)
print(door.accept()[0].recv(4096).decode())
"""
outbox = Outbox(Cluster(1).found())
need(outbox.start(), f"the outbox did not start: {outbox.last_words()}")
if "--control" not in sys.argv:
    outbox.stop(signal.SIGTERM)
other = spawn(sys.executable, "-c", LISTEN, outbox.port, stdout=subprocess.PIPE, text=True)
if not other.stdout.readline():
    finish("another user could not take the outbox's port")
outbox.put("sale-1")
heard = other.communicate()[0].partition("Bearer ")[2].split()[:1]
need(outbox.start(), f"the outbox did not start again: {outbox.last_words()}")
outbox.token = "".join(heard)
code = outbox.put("not-the-programs")[0]
want(code not in (200, 202), f"another user took the stopped outbox's port and heard its token, with which a new transfer then got {code}")
finish(f"with what the other user heard, a new transfer got {code}")
