"""The archive is a folder on a network volume. That volume is copied to a new server, and two hosts of three mount the new one at the same path. The
uploader's host still has the former one. Most validators can now read none of the uploads, so `weir archive status --wait` must not confirm new records,
nor a trim delete them, unless the new volume has them.

With --control the uploader's host mounts the new volume too.
"""
from lab import *

c, vault, former, new = Cluster(3), ROOT / "vault", ROOT / "former", ROOT / "new"
for folder in vault, former, new:
    folder.mkdir()
for v in c:  # each host has its own mounts
    v.start("unshare", "--mount", "sh", "-c", f'mount --bind {former} {vault} && exec "$@"', "sh")
c.found()
need(c.whole(), "the cluster did not become whole")
archive = lambda: c.leader().status()["archive"]
c.fill(5)
c.must("archive", "set", f"file://{vault}", "--no-encryption")
c.must("archive", "status", "--wait", "1m")

uploader = archive()["uploader"]
shutil.copytree(former, new, dirs_exist_ok=True, ignore=shutil.ignore_patterns(".*"))
need(json.loads(c.must("verify", f"file://{new}", "--json"))["last_position"] == 5, "the copy is not whole")
for v in c:
    if v.name != uploader or "--control" in sys.argv:
        tool("nsenter", "-t", v.process.pid, "-m", "mount", "--bind", new, vault)

c.fill(10)
need(wait(lambda: (now := archive()).get("problem") or now["position"] == 15, 120), "the archive neither went on nor showed a problem")
confirmed = c.weir("archive", "status", "--wait", "3s")
trim = c.weir("trim", "--through", 15, "--yes")
print(confirmed.stdout, confirmed.stderr, trim.stdout, trim.stderr, archive())
held = json.loads(c.must("verify", f"file://{new}", "--json"))["last_position"]
served = [v.name for v in c if v.call("/v1/records?from=10")[0] == 200]
want(held == 15 or confirmed.returncode != 0, f"`weir archive status --wait` confirmed 15 records, and the volume that two validators of three have holds {held}")
want(held == 15 or trim.returncode != 0, f"a trim deleted the rest, which only {served} can still read, and the status shows the problem {archive().get('problem')}")
finish("the volume holds all that was confirmed")
