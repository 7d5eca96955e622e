"""A supervisor holds an outbox's port, and passes it as systemd does: the socket is root's, and the outbox is another user's.
Nobody else may take the port while the outbox is down, a call made meanwhile must reach the next outbox, and a stranger's token must still not count."""
from lab import *
import shutil

OWNER, STRANGER = 65533, 65534
AS = "import http.client, os, socket, sys, encodings.idna\nos.setgroups([]), os.setgid({0}), os.setuid({0})\n".format
PASS = 'os.dup2(0, 3)\nos.execve(sys.argv[1], sys.argv[1:], os.environ | {"LISTEN_FDS": "1", "LISTEN_PID": str(os.getpid())})'
CALL = """call = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
call.request("PUT", "/v1/outbox/strangers", "pay", {"Authorization": "Bearer " + sys.argv[2], "Weir-Created": sys.argv[3]})
print(call.getresponse().status)"""

cluster, home = Cluster(1).found(), ROOT / "home"
home.mkdir()
outbox = Outbox(cluster, folder=home / "outbox")
program, profile, key = (shutil.copy(file, home) for file in (WEIR, cluster.profile, cluster.key))
subprocess.run(["chown", "-R", str(OWNER), home], check=True)
ROOT.chmod(0o711)
held = socket.create_server(("127.0.0.1", outbox.port))


def start(*flags):
    outbox.process = spawn(sys.executable, "-c", AS(OWNER) + PASS, program, "outbox", "--dir", outbox.folder, "--profile", profile, "--key", key, *flags,
                           stdin=held, stderr=open(outbox.log, "ab"), cwd=home, env={"HOME": str(home)})


start()
outbox.token = ""
need(outbox.call("GET", "/healthz", timeout=30)[0] == 200, f"the outbox does not answer on the held port: {outbox.last_words()}")
outbox.token = (outbox.folder / "token").read_text().strip()
code = int(subprocess.check_output([sys.executable, "-c", AS(STRANGER) + CALL, str(outbox.port), outbox.token, CREATED]))
want(code == 401, f"a user who may not read the token got {code}")
for how in signal.SIGTERM, signal.SIGKILL:
    outbox.stop(how)
    taken = subprocess.run([sys.executable, "-c", AS(STRANGER) + f'socket.create_server(("127.0.0.1", {outbox.port}))'], capture_output=True, text=True)
    want("Address already in use" in taken.stderr, f"after {how.name}, another user could take the port: {taken.stderr}")
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(outbox.put, how.name, query="?wait=30s", timeout=60)
        time.sleep(0.2)
        start()
        want(answer.result()[0] == 200, f"a call that came after {how.name} got {answer.result()}")
outbox.stop()
start("--listen", f"127.0.0.1:{next(ports)}")
want(wait(lambda: not outbox.alive(), 30) and "the supervisor holds" in outbox.last_words(), "a --listen for another address was not refused")
finish("the port stayed held, and only the token's readers were served")
