"""The archive is encrypted, and no validator has its key. examples/settlement applies 100 transfers, of which 90 are then trimmed.
A backup is restored, the worker applies one more, and the same backup is restored again, this time without v3.
The worker must not undo work that the log cannot give again.

--control starts v3 too. --emptied does so as well, but the archive is not encrypted, and is lost before the second restore.
"""
from books import *

emptied = "--emptied" in sys.argv
absent = not emptied and "--control" not in sys.argv
books = Books("examples/settlement")
cluster = Cluster().found()
cluster.must("consumer", "add", "settlement", "--shards", 1, "--hold-retention")
(ROOT / "vault").mkdir()
keys = ["--no-encryption"] if emptied else ["--recipient", cluster.must("archive", "keygen", ROOT / "archive.key").strip()]
cluster.must("archive", "set", f"file://{ROOT}/vault", *keys)
books.pay(cluster, 100), books.settle(cluster, 100)
cluster.must("backup", ROOT / "backup")
cluster.must("archive", "status", "--wait", "1m")
need(wait(lambda: cluster.weir("trim", "--through", 90, "--yes").returncode == 0, 60, 1), "the trim failed")
cluster.must("backup", ROOT / "backup")
restore(cluster, ROOT / "backup")
books.pay(cluster, 1), books.settle(cluster, 101)

for v in cluster:
    v.stop()
    shutil.rmtree(v.data)
if emptied:
    shutil.rmtree(ROOT / "vault"), (ROOT / "vault").mkdir()
cluster.must("restore", ROOT / "backup", "--config", cluster[0].config, "--confirm-keys", "--confirm-members", "--token-sha256", hashlib.sha256(cluster.token.encode()).hexdigest())
cluster[0].start()
cluster.epoch = wait(lambda: cluster[0].call("/v1/info")[1].get("epoch"), 30)
present = cluster[:2] if absent else cluster
for v in present[1:]:
    v.configure(join_epoch=cluster.epoch)
    v.start()
need(wait(lambda: all(v.ready() for v in present), 40), "the restored cluster did not come up")
cluster.weir("archive", "status", "--wait", "20s")
print(cluster.weir("archive", "status").stdout)

worker = books.start_worker(cluster)
wait(lambda: worker.poll() is not None, 15) or worker.terminate()
said = worker.communicate()[1].strip()
if absent:
    cluster[2].start()
    need(cluster.whole(), "v3 did not join")
    worker = books.start_worker(cluster)
    wait(lambda: worker.poll() is not None, 15) or worker.terminate()
    said += " Once v3 was back: " + worker.communicate()[1].strip()
want(books.balance() >= 100, f"the restore kept 100 transfers, but the books hold {books.balance()} cents and {books.sql('SELECT count(*) FROM transfers')} transfers; the worker: {said}")
finish(f"the books hold {books.balance()} cents; the worker: {said}")
