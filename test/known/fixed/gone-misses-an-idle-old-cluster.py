"""An operator who cannot reach the old site restores from its archive with --gone. The old cluster lives on, but has no writes just then, so its archive
does not grow. The restore must be refused, or both clusters would acknowledge writes at the same positions.

With --control the old cluster has writes."""
from lab import *

old, location = Cluster(3).found(), f"file://{ROOT}/vault"
(ROOT / "vault").mkdir()
old.must("archive", "set", location, "--no-encryption")
old.fill(5)
old.must("archive", "status", "--wait", "1m")
"--control" in sys.argv and Load(old, pause=0.05)
new = Cluster(3, name="b")
new.secret, new.log_id, new.env["WEIR_LOG_ID"] = old.secret, old.log_id, str(old.log_id)
restored = run(new, APART, "restore", location, "--config", new[0].config, "--new-addresses", "--gone", "v1,v2,v3", "--confirm-keys", "--confirm-members",
               "--token-sha256", hashlib.sha256(new.token.encode()).hexdigest())
if restored.returncode != 0:
    need("archive" in restored.stderr, f"the restore failed: {restored.stderr}")
    finish("the restore was refused")
for v in new:
    v.start()
need(new.whole(60), "the restored cluster did not come up")
new.epoch = new[0].call("/v1/info")[1]["epoch"]
answers = [c.write() for c in (new, old)]
want(any(a["outcome"] != "committed" for a in answers), f"both clusters acknowledged a write, at positions {[a.get('position') for a in answers]}")
finish("only one cluster took writes")
