"""Readers hold tails open through the shipped HAProxy file, 520 for each of three validators, which admit 1,024 each.
`weir write` and `weir status` must still work through it. --control holds 400 for each."""
from lab import *
import re, resource

resource.setrlimit(resource.RLIMIT_NOFILE, (16384, 16384))
each, folder, port = 400 if "--control" in sys.argv else 520, ROOT / "cluster", next(ports)
places = {f"v{i}": next(ports) for i in (1, 2, 3)}
env = os.environ | {"WEIR_PROFILE": str(folder / "profile.yaml"), "WEIR_KEY": str(ROOT / "shop.key"), "WEIR_STATE_DIR": str(ROOT / "notes")}
weir = lambda *words, env=env: subprocess.run([WEIR, *map(str, words)], env=env, capture_output=True, text=True, timeout=100)
need(weir("init", "--dir", folder, *(f"{name}=127.0.0.1:{at}" for name, at in places.items())).returncode == 0, "init failed")
for name in places:
    spawn(WEIR, "serve", "--config", folder / name / "weir.yaml", stderr=subprocess.DEVNULL)
for words in ["found", "--wait", "30s"], ["gateway", "keygen", "shop", "--out", ROOT / "shop.key"], ["gateway", "add", "shop", "--key", ROOT / "shop.key"]:
    need(weir(*words).returncode == 0, f"weir {words[0]} failed")
profile = yaml.safe_load((folder / "profile.yaml").read_text())

# Only the addresses and the two files change, and the front has no TLS.
text = open("deploy/haproxy.cfg").read().replace("/etc/weir/ca.crt", str(folder / profile["ca"]))
for name, at in places.items():
    text = text.replace(f"{name}.example.com:7401", f"127.0.0.1:{at}")
text = text.replace("bind :443 ssl crt /etc/weir/proxy.pem", f"bind 127.0.0.1:{port}").replace("\nglobal\n", "\nglobal\n    nbthread 2\n")
(ROOT / "haproxy.cfg").write_text(text)
spawn("haproxy", "-db", "-f", ROOT / "haproxy.cfg", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
(ROOT / "front.yaml").write_text(yaml.safe_dump({"endpoints": [f"http://127.0.0.1:{port}"], "token": profile["token"], "log_id": profile["log_id"]}))
front = env | {"WEIR_PROFILE": str(ROOT / "front.yaml")}
need(wait(lambda: weir("write", "first", env=front).returncode == 0, 15), "nothing passes the proxy")
time.sleep(2)

tails = []
for _ in range(3 * each):
    tails.append(socket.create_connection(("127.0.0.1", port)))
    tails[-1].sendall(f"GET /v1/tail?from=1 HTTP/1.1\r\nHost: weir\r\nAuthorization: Bearer {profile['token']}\r\n\r\n".encode())
    time.sleep(0.004)
time.sleep(7)
print("the tails got", dict(collections.Counter(t.recv(12)[9:].decode() for t in tails)))
failed = []
for words in ["write", "--wait", "15s", "pay"], ["status"]:
    began, done = time.monotonic(), weir(*words, env=front)
    print(f"weir {words[0]}: exit {done.returncode} after {time.monotonic() - began:.0f} s: {done.stderr.strip()[-200:]}")
    done.returncode and failed.append(words[0])
link = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
link.request("GET", "/readyz")
ready = link.getresponse().status
need(weir("write", "direct").returncode == 0, "the validators themselves take no write")
want(not failed and ready == 200, f"with {3 * each} tails open through HAProxy, weir {' and '.join(failed)} fail there and /readyz gets {ready}, while the validators take writes")
finish("the commands work beside the tails")
