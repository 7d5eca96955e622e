"""TypeScript workers with a backlog apply nothing, for ever and with no error, if each gets under about 100 kbit/s.

Eight workers, one for each shard of a default consumer, share a line of 512 kbit/s. Each shard has 600 small records.
--control reads the same records over the same line with `tailFiltered`. --go uses eight `weir tail --consumer`. --wide doubles the line twice.
"""
from lab import *

threading.excepthook = lambda _: None  # the relays outlive the validators

SHARDS, EACH, RATE = 8, 600, (2048 if "--wide" in sys.argv else 512) * 1000 / 8
subprocess.run("test -x node_modules/.bin/tsc || npm ci --prefer-offline", shell=True, cwd="clients/typescript", capture_output=True)
tool("clients/typescript/node_modules/.bin/tsc", "-p", "clients/typescript", "--outDir", ROOT / "client")
(ROOT / "package.json").write_text('{"type": "module"}')
(ROOT / "worker.js").write_text("""
import { writeSync } from "node:fs";
import { Client } from "./client/src/index.js";
const [mode, logId, token, ...endpoints] = process.argv.slice(2);
const client = new Client({ endpoints, logId, token, onFailure: (error) => console.error(String(error)) });
const apply = async ({ records }) => void writeSync(1, records.map((record) => record.position + "\\n").join(""));
await Promise.all([0, 1, 2, 3, 4, 5, 6, 7].map(async (shard) => {
  if (mode === "consume") return client.consume({ consumer: "books", shard, apply });
  for await (const page of client.tailFiltered({ gateway: `g${shard}` })) await apply(page);
}));
""")
cluster = Cluster().found()
cluster.must("consumer", "add", "books", "--shards", SHARDS)
for i in range(SHARDS):
    cluster.must("gateway", "keygen", f"g{i}", "--out", ROOT / f"g{i}.key")
    cluster.must("gateway", "add", f"g{i}", "--key", ROOT / f"g{i}.key")
    cluster.must("write", "--new-job", "--key", ROOT / f"g{i}.key", input="".join(f"pay {n}\n" for n in range(EACH)))
line, free_at, carried = threading.Lock(), 0, 0


def copy(source, sink, shaped):
    """The line loses nothing, and its connections take turns, a packet each."""
    global free_at, carried
    try:
        while data := source.recv(1400):
            if shaped:
                with line:
                    due = free_at = max(free_at, time.monotonic()) + len(data) / RATE
                    carried += len(data)
                time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        source.close()


def relay(listener, v):
    while True:
        near, far = listener.accept()[0], socket.create_connection((v.host, v.port))
        for way in (near, far, False), (far, near, True):
            threading.Thread(target=copy, args=way, daemon=True).start()


urls = []
for v in cluster:
    urls.append(f"http://127.0.0.1:{(port := next(ports))}")
    threading.Thread(target=relay, args=(socket.create_server(("127.0.0.1", port)), v), daemon=True).start()
files = dict(stdout=open(ROOT / "applied", "a"), stderr=open(ROOT / "errors", "a"))
if "--go" in sys.argv:
    workers = [spawn(WEIR, "tail", "--consumer", "books", "--shard", i, *(f"--endpoint={u}" for u in urls), env=cluster.env | {"WEIR_TOKEN": cluster.token}, **files) for i in range(SHARDS)]
else:
    workers = [spawn("node", ROOT / "worker.js", "tail" if "--control" in sys.argv else "consume", cluster.log_id, cluster.token, *urls, **files)]
applied = lambda: len(set((ROOT / "applied").read_text().splitlines()))
began = time.monotonic()
wait(lambda: applied() >= SHARDS * EACH, 65, 0.5)
errors = (ROOT / "errors").read_text()
need(all(w.poll() is None for w in workers), f"a worker ended: {errors[-300:]}")
print(cluster.must("consumer", "list"))
figure = f"in {time.monotonic() - began:.0f} s the line carried {carried / 1e6:.1f} MB, and {applied()} of {SHARDS * EACH} records were applied; onFailure heard {len(errors.splitlines())} errors"
want(applied() >= SHARDS * EACH / 2, figure)
finish(figure)
