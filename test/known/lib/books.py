"""A PostgreSQL for the settlement example, in which the gateway `shop` may pay bob from ann's account."""
from lab import *


class Books:
    def __init__(self, module):
        """A script names the example's module itself, by which CI knows to compile that first."""
        self.program, pg = ROOT / "settlement", ROOT / "pg"
        tool("go", "build", "-C", module, "-o", self.program, ".")
        pg.mkdir(), ROOT.chmod(0o755), os.chown(pg, 65534, 65534)
        nobody = dict(user=65534, group=65534, cwd=pg, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        need(subprocess.call(["initdb", "--no-sync", "--auth=trust", "--username=books", pg / "data"], **nobody) == 0, "initdb failed")
        spawn("postgres", "-F", "-h", "", "-k", pg, "-D", pg / "data", **nobody)
        self.database = f"user=books dbname=postgres host={pg}"
        need(wait(lambda: self.sql("SELECT 1") == "1", 30, 0.2), "PostgreSQL did not start")
        self.sql(pathlib.Path(module, "schema.sql").read_text())
        self.empty()

    def sql(self, query):
        return subprocess.run(["psql", "-At", "--command=" + query, self.database], capture_output=True, text=True).stdout.strip()

    def empty(self):
        self.sql("TRUNCATE shards, transfers, mandates, accounts; INSERT INTO accounts VALUES ('ann', 1000), ('bob', 0); INSERT INTO mandates VALUES ('ann', 'shop')")
        need(self.sql("SELECT count(*) FROM mandates") == "1", "the accounts were not opened")

    def balance(self):
        return int(self.sql("SELECT cents FROM accounts WHERE name = 'bob'") or 0)

    def pay(self, cluster, count):
        for _ in range(count):
            need(cluster.write(b'{"from":"ann","to":"bob","cents":1}')["outcome"] == "committed", "a write failed")

    def start_worker(self, cluster):
        return spawn(self.program, "-endpoints", ",".join(v.url for v in cluster), "-log-id", cluster.log_id, "-database", self.database,
                     env=os.environ | {"WEIR_TOKEN": cluster.token}, stderr=subprocess.PIPE, text=True)

    def settle(self, cluster, cents):
        worker = self.start_worker(cluster)
        need(wait(lambda: self.balance() == cents, 30, 0.2), f"the balance is {self.balance()}, not {cents}")
        worker.terminate(), worker.wait()
