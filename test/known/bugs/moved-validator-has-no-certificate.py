"""Moving a validator works. In the default layout, with TLS, v3 moves to another address as the runbook says.

--control: it moves to other ports on the same host."""
from lab import *

control = "--control" in sys.argv
folder, port = ROOT / "cluster", [next(ports) for _ in range(4)]
env = os.environ | {"WEIR_PROFILE": str(folder / "profile.yaml")}
weir = lambda *words: subprocess.run([WEIR, *map(str, words)], env=env, capture_output=True, text=True, timeout=90)
start = lambda name: spawn(WEIR, "serve", "--config", folder / name / "weir.yaml", stderr=subprocess.DEVNULL)
need(weir("init", "--dir", folder, *(f"v{i + 1}=127.0.0.{i + 11}:{port[i]}" for i in range(3))).returncode == 0, "init failed")
running = [start(f"v{i + 1}") for i in range(3)]
need(weir("found").returncode == 0, "found failed")

host = "127.0.0.13" if control else "127.0.0.19"
running[2].terminate()
running[2].wait()
config = yaml.safe_load((folder / "v3/weir.yaml").read_text())
config["listen"] = {kind: f"{host}:{port[3] + i}" for i, kind in enumerate(["http", "grpc", "peer"])}
config["peers"]["v3"] = config["listen"]["peer"]
(folder / "v3/weir.yaml").write_text(yaml.safe_dump(config))
need(weir("validator", "add", "v3", f"{host}:{port[3] + 2}").returncode == 0, "validator add failed")
# Every command that could give it a certificate for its new address.
for words in ["init", "--add", f"v3={host}:{port[3]}"], ["certs", "renew", "v3"]:
    done = weir(*words, "--dir", folder)
    print("$ weir", *words, f"  (exit {done.returncode})", done.stderr.strip())
start("v3")
need(wait(lambda: weir("validator", "list").stdout.count("current") == 3, 20, 0.2), "v3 did not come back")
status = weir("status", "--endpoint", f"https://{host}:{port[3]}")
insist(status.returncode == 0, f"the moved validator votes, but no client can use it: {status.stderr.strip()[:200]}")
finish("clients reach the moved validator")
