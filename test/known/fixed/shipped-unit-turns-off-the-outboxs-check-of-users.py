"""An outbox runs with the socket families that deploy/weir-outbox.service allows, through the filter that systemd makes of RestrictAddressFamilies=.
A user who may not read the token's file has heard the token, as any can while the outbox is down. It must not count from that user.

With --control there is no filter."""
from lab import *
import re

CONFINE = """
import ctypes, errno, os, platform, socket, struct, sys
families = [int(getattr(socket, name)) for name in sys.argv[1].split()]
LOAD, EQUAL, RETURN, ALLOW, FAIL = 0x20, 0x15, 0x06, 0x7FFF0000, 0x50000 | errno.EAFNOSUPPORT
steps = [(LOAD, 0, 0, 0), (EQUAL, 0, len(families) + 2, {"x86_64": 41, "aarch64": 198}[platform.machine()]), (LOAD, 0, 0, 16),
         *((EQUAL, len(families) - i, 0, family) for i, family in enumerate(families)), (RETURN, 0, 0, FAIL), (RETURN, 0, 0, ALLOW)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
prctl = lambda *words: ctypes.CDLL(None).prctl(*(word if isinstance(word, bytes) else ctypes.c_ulong(word) for word in words))
assert prctl(38, 1, 0, 0, 0) == 0 == prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0)
os.execv(sys.argv[2], sys.argv[2:])
"""
CALL = """
import http.client, os, sys, encodings.idna
os.setgroups([]), os.setgid(65534), os.setuid(65534)
call = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
call.request("PUT", "/v1/outbox/not-the-programs?wait=10s", "pay", {"Authorization": "Bearer " + sys.argv[2], "Weir-Created": sys.argv[3]})
print(call.getresponse().status)
"""
families = re.search("^RestrictAddressFamilies=(.*)", pathlib.Path("deploy/weir-outbox.service").read_text(), re.M)[1]
outbox = Outbox(Cluster(1).found(), "--token-file", ROOT / "outbox" / "token")
need(outbox.start(wrapper=[] if "--control" in sys.argv else [sys.executable, "-c", CONFINE, families]), f"the outbox did not start: {outbox.last_words()}")
need(outbox.put("sale-1", query="?wait=10s")[0] == 200, f"the outbox does not work: {outbox.last_words()}")
code = int(subprocess.check_output([sys.executable, "-c", CALL, str(outbox.port), outbox.token, CREATED]))
print(outbox.log.read_text())
want(code == 401, f"under the unit's {families}, a user who may not read the token's file got {code} for a transfer")
finish("the other user got 401")
