"""One follower's disk is full. A read token is removed, and afterwards claims a shard at that follower with a cursor of its own, in one plain HTTP request.
The claim must change nothing (S1, S8, K1), so that the real worker gets every record.

With --control the follower's disk has room."""
from lab import *

cluster = Cluster(lab={}).found()
need(cluster.whole(), "the cluster did not become whole")
cluster.must("consumer", "add", "settlement", "--shards", "1", "--allow", "contractor")
token = max(cluster.must("token", "add", "contractor").split(), key=len)
cluster.fill(20)
leader = cluster.leader()
stalled = next(v for v in cluster if v is not leader)
cursor = stalled.call("/v1/records")[1]["cursor"]
if "--control" not in sys.argv:
    stalled.faults(disk_full=True)
need(cluster.write(among=[leader])["outcome"] == "committed", "the majority takes no write")
cluster.must("token", "remove", "contractor", "--endpoint", leader.url)
time.sleep(20)


def claim(v):
    link = http.client.HTTPConnection(v.host, v.port, timeout=10)
    link.request("POST", "/v1/consumers/claim", json.dumps({"consumer": "settlement", "shard": 0, "worker": "removed", "cursor": cursor}), {"Authorization": "Bearer " + token})
    return receive(link)


need(claim(leader)[0] == 401, "the leader still takes the token")
answer = claim(stalled)
print(answer)
time.sleep(1)
shard = leader.call("/v1/consumers")[1]["consumers"][0]["each"][0]
print(shard)
stalled.faults(disk_full=False)
output = ROOT / "worker.txt"
spawn(WEIR, "tail", "--consumer", "settlement", "--json", "--endpoint", leader.url, env=cluster.env, stdout=open(output, "w"), stderr=subprocess.DEVNULL)
last = cluster.write(among=[leader])["position"]
got = lambda: [json.loads(line)["position"] for line in output.read_text().splitlines()]
need(wait(lambda: last in got(), 30), "the real worker did not reach the log's end")
want(len(got()) == last, f"20 s after its removal, the token's claim was answered {answer[0]} {answer[1].get('reason', '')} and took effect; the real worker got {len(got())} of {last} records")
finish(f"the claim got {answer[0]}, and the worker got all {last} records")
