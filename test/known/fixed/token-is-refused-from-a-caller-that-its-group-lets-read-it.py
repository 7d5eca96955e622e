"""An outbox's token file may be read by a group, as deploy/README.md sets it up. A caller has that group as a service gets it from systemd's
SupplementaryGroups=, or a container from --group-add. It reads the file and puts a transfer. The manual says that the token counts
from "those whom its file's owner and group let read it", and release 0.5.0 took it. A 401 ends the caller's repeats.

With --control the outbox has --allow-user. With --old it is 0.5.0."""
from lab import *

CALL = """
import http.client, os, sys, encodings.idna
folder = os.open(sys.argv[2], os.O_RDONLY)
os.setgroups([4242]), os.setgid(65534), os.setuid(65534)
token = os.read(os.open("token", os.O_RDONLY, dir_fd=folder), 999).decode().strip()
call = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
call.request("PUT", "/v1/outbox/sale-1?wait=10s", "pay", {"Authorization": "Bearer " + token, "Weir-Created": sys.argv[3]})
answer = call.getresponse()
print(answer.status, answer.read().decode())
"""
outbox = Outbox(Cluster(1).found(), "--token-file", token := ROOT / "etc" / "token", *["--allow-user", 65534] * ("--control" in sys.argv))
token.parent.mkdir(0o750)
token.write_text(os.urandom(32).hex())
token.chmod(0o640)
for path in token, token.parent:
    os.chown(path, 0, 4242)
(outbox.folder / "token").write_text(token.read_text())  # where the frame looks
need(outbox.start(program=WEIR_0_5_0 if "--old" in sys.argv else WEIR), f"the outbox did not start: {outbox.last_words()}")
answer = subprocess.check_output([sys.executable, "-c", CALL, str(outbox.port), token.parent, CREATED], text=True)
want(answer.startswith("200"), f"a caller that read the token through its group got {answer}")
finish("the caller's transfer is paid")
