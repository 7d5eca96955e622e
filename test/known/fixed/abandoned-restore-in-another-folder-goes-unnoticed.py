"""An operator keeps the old data folders where they are, and restores into new ones on the same hosts, by changing `data` in each weir.yaml.
A worker undoes two records, as `weir consumer resume` tells it to. The restore is given up, and `data` is changed back, with no `weir vouch --after`.
The old folders must not take writes in their old epoch, or no shard would stop, and the worker would never get those two records back.

With --control the restore uses the same path, and the old folders are moved aside meanwhile."""
from lab import *

same_path = "--control" in sys.argv
cluster = Cluster(3).found()
cluster.must("consumer", "add", "books", "--shards", 1)
write = lambda *payloads: all(cluster.write(p.encode())["outcome"] == "committed" for p in payloads)
books = []


def work():
    """Runs the worker until it has saved the log's end. Whether it got there."""
    worker = spawn(WEIR, "tail", "--json", "--consumer", "books", env=cluster.env, stdout=open(ROOT / "applied", "w"))
    at_end = lambda: all(c["lag"] == 0 and "stopped" not in c["states"] for c in cluster[0].call("/v1/consumers")[1].get("consumers", [{"lag": 1}]))
    need(wait(lambda: worker.poll() is not None or at_end(), 60), "the worker neither ended nor reached the log's end")
    ran = worker.poll() is None
    worker.terminate(), worker.wait()
    books.extend(json.loads(line) for line in (ROOT / "applied").read_text().splitlines())
    return ran


def resume():
    """Undoes what the command says that the log has lost."""
    while (done := cluster.weir("consumer", "resume", "books", "--cursor", books[-1]["cursor"])).returncode != 0:
        need("undo" in done.stderr, f"the shard was not resumed: {done.stderr}")
        books.pop()


def use(v, folder):
    v.data = v.folder / folder
    v.configure(data=str(v.data))


need(write("a", "b", "c") and work(), "the worker did not run")
cluster.must("backup", ROOT / "backup")
need(write("d", "e") and work(), "the worker did not run")

for v in cluster:
    v.stop(signal.SIGTERM)
    v.data.rename(v.folder / "aside") if same_path else use(v, "restored")
    v.data.mkdir()
restore(cluster, ROOT / "backup")
resume()
need(len(books) == 3 and write("undone"), "the worker undid nothing, or the restore took no write")

for v in cluster:
    v.stop(signal.SIGTERM)
    shutil.rmtree(v.data)
    (v.folder / "aside").rename(v.data) if same_path else use(v, "data")
for v in cluster:
    v.start()
advice = lambda: " ".join(v.status().get("waiting") or "" for v in cluster)
need(wait(lambda: cluster[0].ready() or "which no voter holds" in advice() or "`weir recover`" in advice(), 60), f"the old folders neither came up nor said why: {advice()}")
if not cluster[0].ready():
    finish("the old folders wait for an operator")
need(cluster.whole(), "the old folders did not come up")
cluster.epoch = cluster[0].call("/v1/info")[1]["epoch"]
need(write("f"), "the old folders took no write")
if not work():
    finish("the shard was stopped")
held = [base64.b64decode(r["payload"]).decode() for r in books]
want(set(held) == set("abcdef"), f"the log holds {list(times_in_log(cluster))}, and the worker, which met no error and has no lag, holds {held}")
finish(f"the worker holds {held}")
