"""Runs, as printed, the commands that the status, the alerts and a vouch advise, each in the state that it is for. Each must cure that state."""
from lab import *
import re


def advised(text, start):
    found = re.search(f"(?:`|run: )weir ({start}[^`\n]*)", text)
    need(found, f"nothing advises `weir {start}`: {text}")
    return found[1].split()


def run(words, folder=None):
    """The operator answers yes to any question."""
    asks = "--yes" in cluster.weir(*words, "--help").stdout
    done = subprocess.run([WEIR, *words, *["--yes"] * asks], cwd=folder, env=cluster.env, input="", capture_output=True, text=True, timeout=90)
    want(done.returncode == 0, f"`weir {' '.join(words)}` exits with {done.returncode}: {done.stderr.strip()}")
    if done.returncode:
        finish("")
    return done.stdout


status = lambda *words: cluster.weir("status", *words).stdout
cluster = Cluster(3)
for v in cluster:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
cluster.found().fill(5)
cluster.must("consumer", "add", "books", "--allow", "founder")
(ROOT / "archive").mkdir()
cluster.must("archive", "set", f"file://{ROOT}/archive", "--no-encryption")

line = Proxy(cluster)
line.before = lambda path, body: (502, {}, b"bad gateway") if path.startswith("/v1/write") else None
outbox = Outbox(cluster, "--endpoint", line.url, "--check-every", "1s")
need(outbox.start() and outbox.put("sale-1")[0] == 202 and wait(lambda: "1 write waiting" in status("--gateway", "shop"), 40, 0.5), "no transfer waits")
outbox.stop()
need(wait(lambda: "silent" in status("--gateway", "shop"), 40, 0.5), "the outbox did not become silent")
run(advised(status("--gateway", "shop"), "gateway forget-outbox"))
want(wait(lambda: "Silent" not in status(), 20, 0.5), "the outbox is not forgotten")

for v in cluster:
    v.stop()
    shutil.rmtree(f"/dev/shm/{v.name}")
for v in cluster[:2]:
    v.start()
need(wait(lambda: all(v.status().get("awaited") == ["v3"] for v in cluster[:2]), 30), "the two did not come to wait for v3")
state = status().splitlines()[0]
said = run(advised(state, "vouch"), cluster[0].folder)
cluster.token = cluster.env["WEIR_TOKEN"] = re.search(r"weir_\w+", said)[0]
need(wait(lambda: "keys are suspended" in status(), 30, 0.3), "the keys are not suspended")
want(advised(said, "gateway") == advised(status(), "gateway"), "the vouch and the status advise different commands")
run(advised(said, "gateway"))
want(wait(lambda: cluster.weir("status").returncode == 0, 30, 0.3), f"the cluster takes no writes: {status()}")

texts = [problem["detail"] for problem in cluster.leader().status().get("problems", [])] + [open("deploy/alerts.yaml").read()]
for command in sorted(set(re.findall(r"`weir ([^`]+)`", " ".join(texts)))):
    run(command.split())
    print("ran", command)
finish("every command that was advised worked")
