"""An operator who cannot reach the old site restores from its archive at a new one, with --gone. The old cluster lives on, and uploads to that archive
all the while. The restore must refuse, or the old cluster must stop acknowledging once it sees the takeover.

With --control the old cluster has really stopped."""
from lab import *

old = Cluster(3).found()
(ROOT / "vault").mkdir()
location = f"file://{ROOT}/vault"
old.must("archive", "set", location, "--no-encryption")
load = Load(old, pause=0.05)
time.sleep(12)
for v in old if "--control" in sys.argv else []:
    v.stop()

new = Cluster(3, name="b")
new.secret, new.log_id = old.secret, old.log_id
new.env["WEIR_LOG_ID"] = str(old.log_id)
restored = run(new, APART, "restore", location, "--config", new[0].config, "--new-addresses", "--gone", "v1,v2,v3", "--confirm-keys", "--confirm-members",
               "--token-sha256", hashlib.sha256(new.token.encode()).hexdigest())
print(restored.stdout, restored.stderr)
if restored.returncode != 0:
    need("archive" in restored.stderr and "--control" not in sys.argv, f"the restore failed: {restored.stderr}")
    finish("the restore was refused")
for v in new:
    v.start()
need(new.whole(), "the restored cluster did not come up")
new.epoch = new[0].call("/v1/info")[1]["epoch"]
new.fill(3)
diverged = old[0].alive() and wait(lambda: "diverged" in json.dumps(old[0].status()), 45, 0.5)
time.sleep(10)
outcomes = [c.write(seconds=3)["outcome"] for c in (old, new)]
want(outcomes != ["committed"] * 2, f"both clusters acknowledge writes{', ten seconds after the old one has reported the takeover' * bool(diverged)}")
finish(f"the old and the new cluster answer {outcomes}")
