"""An outbox with two cores runs on a host with 1,000 processes. Its callers hold the token file's group as a service gets it from systemd's
SupplementaryGroups=. There are 200 of them, and each opens a connection for a PUT five times a second, as PHP or curl does. The outbox should
look through the processes now and then, and answer the rest at once.

With --control the outbox has --allow-user."""
from lab import *

CALL = """
import http.client, json, os, random, sys, threading, time, encodings.idna
os.setgroups([4242]), os.setgid(65534), os.setuid(65534)
took = []
def put(name):
    began, call = time.monotonic(), http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
    call.request("PUT", f"/v1/outbox/{name}", "pay", {"Authorization": "Bearer " + sys.argv[2], "Weir-Created": sys.argv[3]})
    if call.getresponse().status == 202:
        took.append(time.monotonic() - began)
    call.close()
def work(caller):
    while time.sleep(random.uniform(0.1, 0.3)) or time.monotonic() < end:
        put(f"sale-{caller}-{time.time_ns()}")
put("first")
end = time.monotonic() + 25
callers = [threading.Thread(target=work, args=(i,)) for i in range(200)]
[c.start() for c in callers], [c.join() for c in callers]
print(json.dumps(sorted(took)))
"""
outbox = Outbox(Cluster(1).found(), "--token-file", token := ROOT / "outbox" / "token", *["--allow-user", 65534] * ("--control" in sys.argv))
token.write_text(os.urandom(32).hex())
token.chmod(0o640)
os.chown(token, 0, 4242)
need(outbox.start(env={"GOMAXPROCS": "2"}), f"the outbox did not start: {outbox.last_words()}")
for _ in range(1000):
    spawn("sleep", 100)
took = json.loads(subprocess.check_output([sys.executable, "-c", CALL, str(outbox.port), outbox.token, CREATED]))
cpu = sum(map(int, pathlib.Path(f"/proc/{outbox.process.pid}/stat").read_text().split()[13:15])) / 100
figures = f"it took {len(took)} transfers in 25 s, with {cpu:.0f} s of CPU; the median PUT took {took[len(took) // 2]:.3f} s, and the slowest {took[-1]:.1f} s"
want(cpu / len(took) < 0.004, figures)
finish(figures)
