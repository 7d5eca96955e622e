"""A backup through a shipped proxy must end, also after the log has trimmed records with random IDs.

With --control, the last backup goes straight to the validators. With --nginx, the proxy is deploy/nginx.conf and not deploy/haproxy.cfg.
"""
import re
from lab import *

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")

# The shipped file, changed as docs/deployment.md says for --no-client-tls, and listening in plain text on loopback.
port, nginx = next(ports), "--nginx" in sys.argv
text = pathlib.Path("deploy/nginx.conf" if nginx else "deploy/haproxy.cfg").read_text()
for v in cluster:
    text = text.replace(f"{v.name}.example.com:7401", f"127.0.0.1:{v.port}")
if nginx:
    text = re.sub(r"(?m)^\s*(proxy_ssl_|ssl_|worker_rlimit).*\n", "", text).replace("https://", "http://").replace("listen 443 ssl", f"listen 127.0.0.1:{port}")
    text = text.replace("worker_processes auto;", f"daemon off; master_process off; pid {ROOT}/nginx.pid;").replace("32768", "512")
    text = text.replace("access_log off;", "access_log off;" + "".join(f" {kind}_temp_path {ROOT}/{kind};" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]))
else:
    text = re.sub(r"(?m)^\s*default-server ssl.*\n", "", re.sub(r"bind :443.*", f"bind 127.0.0.1:{port}", text))
(ROOT / "proxy.conf").write_text(text)
spawn(*(["nginx", "-e", "stderr", "-c"] if nginx else ["haproxy", "-n", "200", "-db", "-f"]), ROOT / "proxy.conf", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
through_proxy = ["--endpoint", f"http://127.0.0.1:{port}"]
need(wait(lambda: cluster.weir("status", *through_proxy).returncode == 0, 15), "the proxy did not start")

# 100,000 writes with random IDs (UUIDv4), which fill more than one file of the log.
with open(ROOT / "writes.jsonl", "w") as out:
    for _ in range(100_000):
        print(json.dumps({"id": str(uuid.uuid4()), "payload": base64.b64encode(os.urandom(700)).decode()}), file=out)
cluster.must("write", "--format", "jsonl", "--file", ROOT / "writes.jsonl")
cluster.must("backup", ROOT / "backup", *through_proxy)
cluster.must("trim", "--through", 100_000, "--yes")
need(wait(lambda: not any((v.data / "log-segment-0000000000000001").exists() for v in cluster), 30), "the trim deleted no file")
cluster.fill(10)

began = time.monotonic()
backup = spawn(WEIR, "backup", ROOT / "backup", *([] if "--control" in sys.argv else through_proxy), env=cluster.env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
if not wait(lambda: backup.poll() is not None, 30):
    written = int(re.search(r"wchar: (\d+)", pathlib.Path(f"/proc/{backup.pid}/io").read_text())[1])
    backup.kill()
    kept = sum(f.stat().st_size for f in cluster[0].data.glob("ids-tombstone-*"))
    insist(False, f"a backup of 10 new records through the proxy had not ended after 30 s; it had written {written >> 20} MiB to copy {kept / 2**20:.1f} MiB of IDs, "
                f"and its last words were {backup.stdout.read().strip().splitlines()[-1:]}")
words = backup.stdout.read()[-300:]
need(backup.returncode == 0, f"the backup exited with {backup.returncode}: {words}")
finish(f"the backup ended in {time.monotonic() - began:.1f} s: {words}")
