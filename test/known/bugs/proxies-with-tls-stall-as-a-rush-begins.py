"""The shipped nginx file, on one core, speaks TLS to three validators, and the load jumps. Writes must commit or be refused
within 1.5 s. With --haproxy it is that proxy's file. With --control there is no TLS to the validators."""
import re, resource
from bench import *
from shipped import listening

TLS, JUMP, END = "--control" not in sys.argv, 5, 12
cluster = found(Cluster(3, lab={"sync": "25ms", "mib_per_s": 1}))
port, folder = next(ports), ROOT / "proxy"
folder.mkdir()
if TLS:
    tool("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", folder / "key", "-out", folder / "cert",
         "-subj", "/CN=weir.internal", "-addext", "subjectAltName=DNS:weir.internal")
    for v in cluster:
        v.stop(signal.SIGTERM)
        v.configure(client_tls={"cert": str(folder / "cert"), "key": str(folder / "key")})
        v.start()

text = open("deploy/haproxy.cfg" if "--haproxy" in sys.argv else "deploy/nginx.conf").read().replace("/etc/weir/ca.crt", str(folder / "cert"))
for v in cluster:
    text = text.replace(f"{v.name}.example.com:7401", f"{v.host}:{v.port}")
if not TLS:
    text = re.sub(r"(?m)^\s*(proxy_ssl_|default-server ssl).*\n", "", text).replace("https://", "http://")
if "--haproxy" in sys.argv:
    text = text.replace("bind :443 ssl crt /etc/weir/proxy.pem alpn http/1.1", f"bind 127.0.0.1:{port}")
    command = "haproxy", "-db", "-f", folder / "conf"
else:
    text = re.sub(r"(?m)^\s*(ssl_|worker_rlimit).*\n", "", text).replace("listen 443 ssl", f"listen 127.0.0.1:{port}")
    text = text.replace("worker_processes auto;", f"master_process off; daemon off; pid {folder}/pid;")
    text = text.replace("http {", "http {\n" + "".join(f"{kind}_temp_path {folder}/{kind};\n" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]), 1)
    command = "nginx", "-e", "stderr", "-c", folder / "conf"
(folder / "conf").write_text(text)
resource.setrlimit(resource.RLIMIT_NOFILE, [min(resource.getrlimit(resource.RLIMIT_NOFILE)[1], 65536)] * 2)
spawn(*one_core(), *command, stderr=subprocess.DEVNULL)
listening(port)
proxy = Validator(cluster, "proxy", port)
need(wait(lambda: proxy.call("/v1/records?limit=1")[0] == 200, 60), "the proxy reaches no leader")
time.sleep(3)

shops = {"mode": "once", "size": 160, "window": 4, "to": END}
rush = Rush(cluster, [shops | {"name": "calm", "count": 100, "rate": 5}, shops | {"name": "rush", "count": 3000, "rate": 4, "from": JUMP}], among=[proxy])
seconds = (rush.report()["groups"]["rush"] or [])[JUMP:END]
slowest = [round(second.get("slowest", 0), 1) for second in seconds]
figure = f"in each second after the load jumped to 12,500 writes a second, the slowest answer took {slowest} s"
want(max(slowest, default=0) < 1.5, figure)
finish(figure)
