"""The archive is encrypted, and no validator has its key. examples/settlement applies 100 transfers, of which 90 are then trimmed.
A backup is restored, the worker applies one more, and the same backup is restored again, this time without v3.
The worker must not undo work that the log cannot give again.

--control starts v3 too. --emptied does so as well, but the archive is not encrypted, and is lost before the second restore.
"""
from lab import *

emptied = "--emptied" in sys.argv
absent = not emptied and "--control" not in sys.argv
program, pg = ROOT / "settlement", ROOT / "pg"
tool("go", "build", "-C", "examples/settlement", "-o", program, ".")
pg.mkdir(), ROOT.chmod(0o755), os.chown(pg, 65534, 65534)
nobody = dict(user=65534, group=65534, cwd=pg, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
need(subprocess.call(["initdb", "--no-sync", "--auth=trust", "--username=books", pg / "data"], **nobody) == 0, "initdb failed")
spawn("postgres", "-F", "-h", "", "-k", pg, "-D", pg / "data", **nobody)
database = f"user=books dbname=postgres host={pg}"


def sql(query):
    return subprocess.run(["psql", "-Atc", query, database], capture_output=True, text=True).stdout.strip()


def balance():
    return int(sql("SELECT coalesce(sum(cents), 0) FROM balances WHERE account = 'bob'") or 0)


def pay(count):
    for _ in range(count):
        need(cluster.write(b'{"from":"ann","to":"bob","cents":1}')["outcome"] == "committed", "a write failed")


def start_worker():
    return spawn(program, "-endpoints", ",".join(v.url for v in cluster), "-log-id", cluster.log_id, "-database", database,
                 env=os.environ | {"WEIR_TOKEN": cluster.token}, stderr=subprocess.PIPE, text=True)


def settle(cents):
    worker = start_worker()
    need(wait(lambda: balance() == cents, 30, 0.2), f"the balance is {balance()}, not {cents}")
    worker.terminate(), worker.wait()


need(wait(lambda: sql("SELECT 1") == "1", 30, 0.2), "PostgreSQL did not start")
cluster = Cluster().found()
cluster.must("consumer", "add", "settlement", "--shards", 1, "--hold-retention")
(ROOT / "vault").mkdir()
keys = ["--no-encryption"] if emptied else ["--recipient", cluster.must("archive", "keygen", ROOT / "archive.key").strip()]
cluster.must("archive", "set", f"file://{ROOT}/vault", *keys)
pay(100), settle(100)
cluster.must("backup", ROOT / "backup")
cluster.must("archive", "status", "--wait", "1m")
need(wait(lambda: cluster.weir("trim", "--through", 90, "--yes").returncode == 0, 60, 1), "the trim failed")
cluster.must("backup", ROOT / "backup")
restore(cluster, ROOT / "backup")
pay(1), settle(101)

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

worker = start_worker()
wait(lambda: worker.poll() is not None, 15) or worker.terminate()
said = worker.communicate()[1].strip()
if absent:
    cluster[2].start()
    need(cluster.whole(), "v3 did not join")
    worker = start_worker()
    wait(lambda: worker.poll() is not None, 15) or worker.terminate()
    said += " Once v3 was back: " + worker.communicate()[1].strip()
want(balance() >= 100, f"the restore kept 100 transfers, but the books hold {balance()} cents and {sql('SELECT count(*) FROM postings')} postings; the worker: {said}")
finish(f"the books hold {balance()} cents; the worker: {said}")
