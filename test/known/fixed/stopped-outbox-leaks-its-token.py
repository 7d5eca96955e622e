"""An outbox with a --token-file is stopped, and a process of another user listens on its port. A program then calls the outbox as
the manual says. That process must not get a token that works for it.

With --control the outbox keeps running. With --own-token there is no --token-file."""
from lab import *

LISTEN = """
import http.client, os, socket, sys, encodings.idna
os.setuid(65534)
try:
    listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
except OSError:
    sys.exit()
print("listening", flush=True)
token = listener.accept()[0].recv(4096).decode().partition("Bearer ")[2].split()[0]
listener.close()
sys.stdin.read()
call = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
call.request("PUT", "/v1/outbox/not-the-programs", "pay", {"Authorization": "Bearer " + token, "Weir-Created": "2099-01-01T00:00:00Z"})
print(call.getresponse().status)
"""
outbox = Outbox(Cluster(1).found(), *([] if "--own-token" in sys.argv else ["--token-file", ROOT / "outbox" / "token"]))
need(outbox.start(), f"the outbox did not start: {outbox.last_words()}")
if "--control" not in sys.argv:
    outbox.stop(signal.SIGTERM)
other = spawn(sys.executable, "-c", LISTEN, outbox.port, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
if not other.stdout.readline():
    finish("another user could not take the outbox's port")
outbox.put("sale-1")
time.sleep(0.5)
need(outbox.start(), f"the outbox did not start again: {outbox.last_words()}")
code = int(other.communicate()[0])
want(code not in (200, 202), f"another user took the stopped outbox's port and heard its token, with which a new transfer then got {code}")
finish(f"with what the other user heard, a new transfer got {code}")
