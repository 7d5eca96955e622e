"""An outbox's token file may be read by a group. A member puts a transfer, and is then taken out of the group, and has no process left that holds it.
The file no longer lets that user read it, so the token must no longer count from that user.

With --control the user made no call while it was a member."""
from lab import *

CALL = """
import http.client, os, sys, encodings.idna
os.setgroups([]), os.setgid(65534), os.setuid(65534)
call = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
call.request("PUT", f"/v1/outbox/{sys.argv[4]}?wait=10s", "pay", {"Authorization": "Bearer " + sys.argv[2], "Weir-Created": sys.argv[3]})
print(call.getresponse().status)
"""
groups, others = ROOT / "group", pathlib.Path("/etc/group").read_text()
groups.write_text(others + "callers:x:4242:nobody\n")
subprocess.run(["mount", "--bind", groups, "/etc/group"], check=True)  # in this script's own namespace
outbox = Outbox(Cluster(1).found(), "--token-file", token := ROOT / "outbox" / "token")
token.write_text(os.urandom(32).hex())
token.chmod(0o640)
os.chown(token, 0, 4242)
need(outbox.start(), f"the outbox did not start: {outbox.last_words()}")
put = lambda name: int(subprocess.check_output([sys.executable, "-c", CALL, str(outbox.port), outbox.token, CREATED, name]))
"--control" in sys.argv or need(put("sale-1") == 200, "the member was not admitted")
groups.write_text(others + "callers:x:4242:\n")
time.sleep(5)
code = put("sale-2")
want(code == 401, f"a user who has been taken out of the token's group got {code} for a transfer, on a new connection")
finish("the former member got 401")
