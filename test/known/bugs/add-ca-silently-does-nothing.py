"""After the CA key has leaked, replacing the CA shuts out all that the leaked key signed.

An earlier replacement stopped before its last step, which has no visible effect. Then a copy of the folder from
`weir init` leaks, and the operator runs the three documented steps and restarts the validators.
--control: the earlier replacement had been finished."""
from lab import *

control = "--control" in sys.argv
cluster = Cluster(3).found()
cluster.fill(5)
certs = lambda step: cluster.weir("certs", step, "--dir", cluster.folder)
for step in ["add-ca", "renew"] + ["drop-old-ca"] * control:
    need(certs(step).returncode == 0, f"{step} failed")

leaked = ROOT / "leaked"
shutil.copytree(cluster.folder, leaked, ignore=shutil.ignore_patterns("data", "stderr.txt"))

for step in "add-ca", "renew", "drop-old-ca":
    done = certs(step)
    print(f"$ weir certs {step}   (exit {done.returncode})\n{done.stdout}{done.stderr}")
    if done.returncode:
        finish(f"`weir certs {step}` did not claim to have replaced the CA")
for v in cluster:
    v.stop(signal.SIGTERM)
    v.start()
    need(cluster.whole(), "the cluster did not come back")

# The leaked files, with an empty folder, in the place of v3.
same = (cluster.folder / "ca.crt").read_text() in (leaked / "ca.crt").read_text()
cluster[2].stop(signal.SIGTERM)
old = Validator(cluster, "v3", cluster[2].port, leaked / "v3")
old.start()
joined = wait(lambda: old.status().get("last_position") == 5, 10)
insist(not same and not joined, "all three steps exited with 0, but the cluster still trusts only the CA that leaked"
     + ": a validator with the leaked files joined and got the whole log" * bool(joined))
finish("the leaked CA is no longer trusted")
