"""An operator who cannot reach the old site copies its archive, and restores the copy at a new site with --gone. The old cluster lives on, and uploads
all the while to its archive, which the restoring host can read and the copy names. The restore must refuse.

With --control the source is a backup, which names the same archive. With --original it is the archive itself."""
from lab import *

old = Cluster(3).found()
(ROOT / "vault").mkdir()
location = f"file://{ROOT}/vault"
old.must("archive", "set", location, "--no-encryption")
old.fill(5)
old.must("backup", ROOT / "backup")
old.must("archive", "status", "--wait", "1m")
for folder in "manifests", "spare/manifests", "":  # so that the copy has all that its manifests list
    shutil.copytree(ROOT / "vault" / folder, ROOT / "copy" / folder, dirs_exist_ok=True, ignore=shutil.ignore_patterns(".*", "manifests"))
old.must("verify", f"file://{ROOT}/copy")
load = Load(old, pause=0.05)

new = Cluster(3, name="b")
new.secret, new.log_id = old.secret, old.log_id
new.env["WEIR_LOG_ID"] = str(old.log_id)
source = ROOT / "backup" if "--control" in sys.argv else location if "--original" in sys.argv else f"file://{ROOT}/copy"
uploads = lambda: sum(file.is_file() for file in (ROOT / "vault/manifests").rglob("[!.]*"))
before = uploads()
restored = run(new, APART, "restore", source, "--config", new[0].config, "--new-addresses", "--gone", "v1,v2,v3", "--confirm-keys", "--confirm-members",
               "--token-sha256", hashlib.sha256(new.token.encode()).hexdigest())
grown = uploads() - before
if restored.returncode != 0:
    need("new uploads" in restored.stderr, f"the restore failed: {restored.stderr}")
    finish("the restore was refused")
need(grown, "the archive did not grow during the restore")
for v in new:
    v.start()
need(new.whole(), "the restored cluster did not come up")
new.epoch = new[0].call("/v1/info")[1]["epoch"]
outcomes = [c.write()["outcome"] for c in (old, new)]
time.sleep(12)
problems = [c.leader().status().get("archive", {}).get("problem") for c in (old, new)]
want(outcomes != ["committed"] * 2, f"the archive got {grown} manifests during the restore, yet both clusters acknowledge writes; their archives' problems are {problems}")
finish(f"the old and the new cluster answer {outcomes}")
