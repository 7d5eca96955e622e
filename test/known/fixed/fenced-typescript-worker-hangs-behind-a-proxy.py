"""Behind a proxy that drops the answers' header Weir-Epoch, a TypeScript worker that has lost its lease never claims its shard again.

A Go worker and a TypeScript worker, each the only one of its consumer, work through the proxy. They are paused for
8 s. With --control the proxy keeps the header, and with --no-pause it drops it but nobody is paused.
"""
import http.server
from lab import *

subprocess.run("test -x node_modules/.bin/tsc || npm ci --prefer-offline", shell=True, cwd="clients/typescript", capture_output=True)
tool("clients/typescript/node_modules/.bin/tsc", "-p", "clients/typescript", "--outDir", ROOT / "client")
(ROOT / "package.json").write_text('{"type": "module"}')
(ROOT / "worker.js").write_text("""
import { Client } from "./client/src/index.js";
const [logId, token, ...endpoints] = process.argv.slice(2);
const client = new Client({ endpoints, logId, token, onFailure: (error) => console.error(String(error)) });
await client.consume({ consumer: "TypeScript", shard: 0, async apply({ records }) { records.forEach((r) => console.log(String(r.position))); } });
""")
cluster = Cluster().found()


class Relay(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        link = http.client.HTTPConnection(cluster[0].host, cluster[0].port)
        link.request(self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))) or None, dict(self.headers))
        answer = link.getresponse()
        self.send_response_only(answer.status)
        for name in ["Content-Type", "Content-Encoding", "Content-Length"] + ["Weir-Epoch"] * ("--control" in sys.argv):
            answer.getheader(name) and self.send_header(name, answer.getheader(name))
        self.end_headers()
        while data := answer.read1():
            self.wfile.write(data)

    do_POST = do_GET


proxy = http.server.ThreadingHTTPServer(("127.0.0.1", port := next(ports)), Relay)
proxy.handle_error, url = lambda *_: None, f"http://127.0.0.1:{port}"
threading.Thread(target=proxy.serve_forever, daemon=True).start()
commands = {"Go": [WEIR, "tail", "--consumer", "Go", "--endpoint", url], "TypeScript": ["node", ROOT / "worker.js", cluster.log_id, cluster.token, url]}
for name in commands:
    cluster.must("consumer", "add", name, "--shards", 1)
workers = {name: spawn(*command, env=cluster.env | {"WEIR_TOKEN": cluster.token}, stdout=open(ROOT / name, "w"), stderr=open(ROOT / f"{name}.txt", "w")) for name, command in commands.items()}
last = lambda name: max((int(line.split()[0]) for line in (ROOT / name).read_text().splitlines()), default=0)
cluster.fill(5)
need(wait(lambda: all(last(name) == 5 for name in workers), 20), "the workers do not work through the proxy")
for how, seconds in (signal.SIGSTOP, 8), (signal.SIGCONT, 0):
    for worker in workers.values():
        "--no-pause" in sys.argv or worker.send_signal(how)
    time.sleep(seconds)
cluster.fill(5)
wait(lambda: all(last(name) == 10 for name in workers), 30)
print(cluster.must("consumer", "list"))
for name, worker in workers.items():
    print(name, "said:", (ROOT / f"{name}.txt").read_text().splitlines()[-1:])
    want(last(name) == 10, f"30 s after it woke, the {name} worker {'still runs' if worker.poll() is None else 'has ended'}, and is at record {last(name)} of 10")
finish("both workers went on")
