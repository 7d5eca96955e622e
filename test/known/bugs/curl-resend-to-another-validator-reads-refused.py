"""One curl command writes over a reused connection, to a name that has the address of each validator. The leader passes the write on to the followers,
and is killed before it answers. curl sends the request again by itself, to the next address. The one answer that it shows is `refused`, and the
write commits. Syncs take 300 ms, so that the kill falls in between. A validator answers `unknown` only for writes that it took itself.

With --control the connection is a new one, so curl does not resend, and shows no answer."""
from lab import *

cluster = Cluster(3, lab={})
port = next(ports)
for i, v in enumerate(cluster):
    v.host, v.port = f"127.0.0.{i + 2}", port
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"http": f"{v.host}:{port}"})
cluster.profile.write_text(yaml.safe_dump(yaml.safe_load(cluster.profile.read_text()) | {"endpoints": [v.url for v in cluster]}))
cluster.found()
url, tried = f"http://weir.test:{port}", []
for attempt in range(8):
    need(cluster.whole(), "the cluster did not become whole")
    for v in cluster:
        v.faults(sync_micros=300_000)
    leader, payload = cluster.leader(), os.urandom(24).hex().encode()
    write = cluster.sign(new_id(), payload)
    order = sorted(cluster, key=lambda v: v is not leader)
    name = ["-s", "--resolve", f"weir.test:{port}:" + ",".join(v.host for v in order)]
    first = [] if "--control" in sys.argv else [*name, "-o", "/dev/null", url + "/v1/info", "--next"]
    curl = spawn("curl", *first, *name, "-d", json.dumps(write), url + "/v1/write", stdout=subprocess.PIPE, text=True, env={"PATH": os.environ["PATH"]})
    holds = lambda v: any(base64.b64decode(write["signature"]) in file.read_bytes() for file in v.data.glob("log-segment-*"))
    wait(lambda: curl.poll() is not None or any(map(holds, order[1:])), 20, 0.005)
    leader.stop()
    shown = curl.communicate(timeout=60)[0]
    leader.start()
    need(cluster.write(seconds=60)["outcome"] == "committed", "commits did not resume")
    outcome, times = json.loads(shown or "{}").get("outcome", "nothing"), times_in_log(cluster)[payload.decode()]
    tried.append((outcome, times))
    insist(outcome != "refused" or not times, f"curl showed {shown.strip()} and the log holds the write")
need_pace(any(times for _, times in tried), f"no write that was caught in flight committed: {tried}")
finish(f"curl's answers, and the times in the log, were {tried}")
