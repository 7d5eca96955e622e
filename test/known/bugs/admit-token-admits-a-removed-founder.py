"""A removed token must not work after a restore with --admit-token (S4).

`founder` is replaced by `ops` after the backup. `ledger` is still valid, so the operator, who holds `ops`, gives --keep-tokens ledger.
That names no admin token, so the operator adds --admit-token, and leaves the configuration as it is.
    --sole      the backup has only `founder`, and the operator gives --admit-token
    --control   the operator first puts the hash of `ops` in founding_token_sha256
"""
import hashlib
from lab import *

sole = "--sole" in sys.argv
cluster = Cluster(3).found()
cluster.fill(5)
add = lambda name, role: max(cluster.must("token", "add", name, "--role", role).split(), key=len)
sole or add("ledger", "read")
cluster.must("backup", ROOT / "backup")
held = cluster.env["WEIR_TOKEN"] = add("ops", "admin")
cluster.must("token", "remove", "founder")
need(wait(lambda: cluster[0].call("/v1/records")[0] == 401, 5), "the removal did not take effect")
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)
command = ["restore", ROOT / "backup", "--config", cluster[0].config, *["--keep-tokens", "ledger"] * (not sole)]
sole or print(cluster.weir(*command).stderr.strip())
"--control" in sys.argv and cluster[0].configure(founding_token_sha256=hashlib.sha256(held.encode()).hexdigest())
done = cluster.weir(*command, "--admit-token")
print(*[line for line in (done.stdout + done.stderr).splitlines() if "oken" in line], sep="\n")
"founding_token_sha256" in done.stderr and done.returncode and finish("the command refuses")
need(done.returncode == 0, "the restore failed")
for v in cluster:
    v.start()
need(cluster.write(b"after the restore", seconds=30)["outcome"] == "committed", "the restored cluster takes no writes")
want(cluster[0].call("/v1/records?min_position=6")[0] == 401, "the removed token reads a record that committed after the restore")
want(cluster.weir("token", "list").returncode == 0, "the operator's token is refused")
cluster.env["WEIR_TOKEN"] = cluster.token
want(cluster.weir("token", "add", "other", "--role", "admin").returncode != 0, "the removed token adds an admin token")
finish("the removed token does not work")
