"""A standby site mounts the archive's volume at another path than the main site does. Its operator cannot reach the old validators, and restores from the
archive with --gone. The old cluster lives on, and uploads all the while to the very archive that is being restored. The restore must refuse.

With --control the standby site sees the volume at the main site's path too. --old runs release 0.5.0."""
from lab import *

if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
old = Cluster(3).found()
vault, standby = ROOT / "vault", ROOT / "standby"
vault.mkdir(), standby.mkdir()
old.must("archive", "set", f"file://{vault}", "--no-encryption")
old.fill(5)
old.must("archive", "status", "--wait", "1m")
load = Load(old, pause=0.05)

new = Cluster(3, name="b")
new.secret, new.log_id = old.secret, old.log_id
new.env["WEIR_LOG_ID"] = str(old.log_id)
hide = "true" if "--control" in sys.argv else f"mount -t tmpfs none {vault}"
site = ["unshare", "--mount", "sh", "-c", f'mount --bind {vault} {standby} && {hide} && exec "$@"', "sh"]
uploads = lambda: sum(file.is_file() for file in (vault / "manifests").rglob("[!.]*"))
before = uploads()
restored = run(new, site + APART, "restore", f"file://{standby}", "--config", new[0].config, "--new-addresses", "--gone", "v1,v2,v3", "--confirm-keys",
               "--confirm-members", "--token-sha256", hashlib.sha256(new.token.encode()).hexdigest())
print(restored.stdout, restored.stderr)
if restored.returncode != 0:
    need("new uploads" in restored.stderr, f"the restore failed: {restored.stderr}")
    finish("the restore was refused")
need(wait(lambda: uploads() > before, 20), "the archive does not grow")
for v in new:
    v.start(*site)
need(new.whole(), "the restored cluster did not come up")
new.epoch = new[0].call("/v1/info")[1]["epoch"]
outcomes = [c.write()["outcome"] for c in (old, new)]
want(outcomes != ["committed"] * 2, "the archive that was restored was still growing, yet the restore passed, and both clusters acknowledge writes")
finish(f"the old and the new cluster answer {outcomes}")
