"""A tail "from the oldest" that began on an empty log silently skips what is written and trimmed while it is cut off.

Go's tails over HTTP and gRPC and TypeScript's `client.tail()` are connected before the first write. Their relay then
fails, 60 records commit, and the first 50 are trimmed into the archive, from which the validators serve them.
With --control, each tail has had one record before the cut.
"""
from lab import *

threading.excepthook = lambda _: None  # the relays outlive the validators

subprocess.run("test -x node_modules/.bin/tsc || npm ci --prefer-offline", shell=True, cwd="clients/typescript", capture_output=True)
tool("clients/typescript/node_modules/.bin/tsc", "-p", "clients/typescript", "--outDir", ROOT / "client")
(ROOT / "package.json").write_text('{"type": "module"}')
(ROOT / "tail.js").write_text("""
import { Client } from "./client/src/index.js";
const [logId, token, ...endpoints] = process.argv.slice(2);
for await (const record of new Client({ endpoints, logId, token }).tail()) console.log(String(record.position));
""")
cluster = Cluster().found()
(ROOT / "vault").mkdir()
cluster.must("archive", "set", f"file://{ROOT}/vault", "--no-encryption")
cut, links = False, []


def close(*sockets):
    for s in sockets:
        try:
            s.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def copy(source, sink):
    try:
        while data := source.recv(65536):
            sink.sendall(data)
    except OSError:
        pass
    close(source, sink)


def relay(address):
    listener = socket.create_server(("127.0.0.1", port := next(ports)))

    def serve():
        while near := listener.accept()[0]:
            if cut:
                near.close()
                continue
            links.extend([near, far := socket.create_connection(("127.0.0.1", int(address.rsplit(":", 1)[1])))])
            for way in (near, far), (far, near):
                threading.Thread(target=copy, args=way, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    return f"{address.rsplit(':', 1)[0]}:{port}"


profile = yaml.safe_load(cluster.profile.read_text())
profile |= {key: [relay(address) for address in profile[key]] for key in ("endpoints", "grpc")}
(cluster.folder / "far.yaml").write_text(yaml.safe_dump(profile))
go = [WEIR, "tail", "--from", 0, "--profile", cluster.folder / "far.yaml"]
commands = {"HTTP": go, "gRPC": go + ["--grpc"], "TypeScript": ["node", ROOT / "tail.js", cluster.log_id, cluster.token, *profile["endpoints"]]}
tails = {name: spawn(*command, stdout=open(ROOT / name, "w"), stderr=subprocess.DEVNULL) for name, command in commands.items()}
got = lambda name: [int(line.split()[0]) for line in (ROOT / name).read_text().splitlines()]
time.sleep(7)  # each has its stream, and has had a keep-alive
need(all(tail.poll() is None for tail in tails.values()) and links, "a tail did not start")
before = int("--control" in sys.argv)
cluster.fill(before)
need(wait(lambda: all(len(got(name)) == before for name in tails), 10), "a tail lacks the first record")
cut = True
close(*links)
cluster.fill(60 - before)
cluster.must("archive", "status", "--wait", "1m")
need(wait(lambda: cluster.weir("trim", "--through", 50, "--yes").returncode == 0, 60, 1), "the trim failed")
need(len(records(cluster, "--from", 1)) == 60, "the validators do not serve the archive")
cut = False
need(wait(lambda: all(60 in got(name) or tail.poll() is not None for name, tail in tails.items()), 40), "a tail did not come back")
for name, tail in tails.items():
    want(got(name) == list(range(1, len(got(name)) + 1)), f"the {name} tail, open since before position 1, went on at {got(name)[:1]} with no error")
finish("each tail got all 60 records")
