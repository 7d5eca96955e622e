"""`weir tail --consumer` prints a backlog to a program that handles 20 records a second. Its way to the cluster is then cut, and a standby
takes the shard over. The first worker's lease has ended, so it must stop giving out records.

With --control the way is open again once the standby has the shard, so that the first worker hears of it.
--typescript runs `client.consume` instead, with an `apply` that looks at its signal before each record. --old runs release 0.5.0.
"""
from lab import *

if "--old" in sys.argv:
    WEIR = sys.modules["cluster"].WEIR = WEIR_0_5_0
RECORDS, EACH = 6000, 0.05
cluster = Cluster(1).found()
cluster.must("consumer", "add", "books", "--shards", 1)
cluster.must("write", "--job", "pay", "--created", time.strftime("%FT%TZ", time.gmtime()), input="".join(f"pay {i}\n" for i in range(RECORDS)))
port, line_is_up = next(ports), threading.Event()
line_is_up.set()


def start(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def relay(source, sink):
    try:
        while data := source.recv(1 << 16):
            line_is_up.wait()
            sink.sendall(data)
    except OSError:
        pass
    source.close(), sink.close()


def listen(server):
    while True:
        near, far = server.accept()[0], socket.create_connection((cluster[0].host, cluster[0].port))
        start(relay, near, far), start(relay, far, near)


def worker(name, url):
    """The times and positions of the records that its program handles."""
    if "--typescript" in sys.argv:
        command = ["node", ROOT / "worker.js", name, cluster.log_id, cluster.token, url]
    else:
        command = [WEIR, "tail", "--consumer", "books", "--worker", name, "--endpoint", url]
    process, handled = spawn(*command, env=cluster.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0), []

    def handle():
        for line in process.stdout:  # unbuffered, so it takes no more than it handles
            handled.append((time.monotonic(), int(line.split()[0])))
            "--typescript" in sys.argv or time.sleep(EACH)

    start(handle)
    return handled


if "--typescript" in sys.argv:
    tool("clients/typescript/node_modules/.bin/tsc", "-p", "clients/typescript", "--outDir", ROOT / "client")
    (ROOT / "package.json").write_text('{"type": "module"}')
    (ROOT / "worker.js").write_text("""
import { Client } from "./client/src/index.js";
const [name, logId, token, ...endpoints] = process.argv.slice(2);
await new Client({ endpoints, logId, token }).consume({
  consumer: "books", shard: 0, name,
  async apply({ records }, _, signal) {
    const slow = name === "second" || records.length >= 200; // its store slows down in a large page
    for (const record of records) {
      signal.throwIfAborted();
      console.log(String(record.position));
      if (slow) await new Promise((done) => setTimeout(done, 150));
    }
  },
});
""")
start(listen, socket.create_server(("127.0.0.1", port)))
first = worker("first", f"http://127.0.0.1:{port}")
need(wait(lambda: len(first) > 60, 40), "the first worker did not start")
time.sleep(2)
second = worker("second", cluster[0].url)
line_is_up.clear()
need(wait(lambda: second, 30), "the standby did not take over")
if "--control" in sys.argv:
    line_is_up.set()
time.sleep(15)
late = [position for at, position in first if at > second[0][0] + 5]
want(not late, f"from 5 to 15 s after its successor's first record, the first worker gave out {len(late)} more, {late[:1]} to {late[-1:]}, "
     f"while the successor gave out {second[0][1]} to {second[-1][1]}")
finish("the first worker stopped")
