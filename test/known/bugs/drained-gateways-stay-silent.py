"""Twelve gateways (the TypeScript client, behind the shipped nginx) send more than the disks take for 2 s. A follower pauses meanwhile.
Once all of their writes have committed, the status must say that nothing waits. With --control no validator pauses."""
from lab import *

cluster = Cluster(3, lab={"sync": "2ms", "mib_per_s": 0.3}).found()
need(cluster.whole(), "the cluster did not become whole")
leader, proxy = cluster.leader(), nginx(cluster)
follower = next(v for v in cluster if v is not leader)
names, EACH = [f"g{i}" for i in range(12)], 200
for name in names:
    cluster.must("gateway", "keygen", name, "--out", ROOT / name)
    cluster.must("gateway", "add", name, "--key", ROOT / name)
program = f"""
import {{ Client, Entry, Key }} from "{NODE_LIBRARY}";
import {{ randomBytes }} from "node:crypto";
import {{ setTimeout as sleep }} from "node:timers/promises";
await Promise.all({names}.map(async (name) => {{
  const gateway = new Client({{ endpoints: ["{proxy}"], logId: "{cluster.log_id}" }}).gateway(await Key.load("{ROOT}/" + name));
  const calls = [];
  for (let i = 0; i < {EACH}; i++) {{ calls.push(gateway.write(new Entry(randomBytes(900)))); await sleep(10); }}
  await Promise.all(calls);
}}));
process.exit(0);
"""
gateways = spawn("node", "--input-type=module", "-e", program)
need(wait(lambda: leader.status().get("flow", {}).get("fair_bytes_per_s"), 20), "no rush began")
time.sleep(0.7)
"--control" in sys.argv or follower.process.send_signal(signal.SIGSTOP)
began = time.monotonic()
time.sleep(1)
for v in cluster:  # the rush ends
    v is follower or v.faults(sync_micros=2000, mib_per_s=11)
need(gateways.wait(120) == 0, "the gateways failed")
print(f"the gateways were done {time.monotonic() - began:.1f} s later")
need(len(records(cluster, "--endpoint", leader.url)) == EACH * len(names), "not all writes committed")
shown = lambda: [line for line in cluster.weir("status", "--endpoint", leader.url).stdout.splitlines() if line.startswith(("Waiting", "Silent", "Held"))]
for pause in 1, 4, 8, 17:
    time.sleep(pause)
    print(after := shown(), flush=True)
    pause == 8 and follower.process.send_signal(signal.SIGCONT)
want(len(after) == 1 and "no gateway" in after[0], f"30 s after the last write committed, the status says {after}")
finish(f"the status says {after}")
