"""v3 is removed because its key has leaked, and is added again with a renewed certificate. After a power cut v2 stays down for a while.
`weir vouch` is then run with the removed certificate, which is void. It must get nothing (security.md: TLS).

With --control the replacement has a new name."""
from lab import *

c = Cluster(3)
v1, v2, v3 = c.found()
need(c.whole(), "the cluster did not become whole")
stolen = Validator(c, "v3", v3.port, ROOT / "stolen")
shutil.copytree(v3.folder, stolen.folder, ignore=shutil.ignore_patterns("data", "stderr.txt"))
c.must("validator", "remove", "v3", "--yes")
need(c.whole(count=2), "v3 was not removed")
v3.stop()
shutil.rmtree(v3.data)
time.sleep(2)
if "--control" in sys.argv:
    c[2] = v3 = Validator(c, "v4", v3.port)
    c.must("init", "--dir", c.folder, "--add", f"v4=127.0.0.1:{v3.port}")
else:
    c.must("certs", "renew", "v3", "--dir", c.folder)
need((v3.folder / "peer.key").read_bytes() != (stolen.folder / "peer.key").read_bytes(), "there is no new key")
v3.start()
c.must("validator", "add", v3.name, f"127.0.0.1:{v3.port + 2}")
need(c.whole(), "the replacement did not join")
need(c.write(b"secret")["outcome"] == "committed", "no write committed")

for v in c:
    v.stop()
    v.configure(runtime_dir=f"/dev/shm/rebooted-{v.name}")
v1.start(), v3.start()
need(wait(lambda: v3.status().get("awaited") == ["v2"], 30), "the cluster did not wait for v2")
vouch = c.weir("vouch", "--config", stolen.config, "--without", "v2", "--confirm-members", "--confirm-keys", "--yes", "--token-sha256", hashlib.sha256(b"weir_other").hexdigest())
print(vouch.returncode, vouch.stdout, vouch.stderr)
operator = c.weir("status")
c.profile.write_text(c.profile.read_text().replace(c.token, "weir_other"))
want(vouch.returncode != 0, f"the void certificate began an epoch; its own admin token reads {vouch.returncode == 0 and list(times_in_log(c))}, "
                            f"and the operator's gets: {operator.stderr.strip()}")
finish("the void certificate was refused")
