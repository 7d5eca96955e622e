"""One Go client over gRPC follows the log's end, and also replays the log. The disk reads of its validator hang. The replay must go on at the two sound ones.

With --control the client only replays.
"""
from lab import *

COUNT, reader = 200_000, ROOT / "reader"
need(subprocess.call(["go", "build", "-o", reader, pathlib.Path(__file__).with_suffix("") / "main.go"]) == 0, "the reader did not build")
cluster = Cluster(3).found()
cluster.must("write", "--job", "fill", "--created", CREATED, "--grpc", input="".join(f"pay {i} ".ljust(1000, "x") + "\n" for i in range(COUNT)), timeout=200)
need(cluster.whole(), "a validator is behind")
addresses = [f"{v.host}:{v.port + 1}" for v in cluster]
addresses = next((value for name, value in yaml.safe_load(cluster.profile.read_text()).items() if "grpc" in name), addresses)
for _ in range(30):  # until the client has chosen a follower
    program = spawn(reader, cluster.log_id, COUNT, "one" if "--control" in sys.argv else "two", *addresses,
                    env=os.environ | {"WEIR_TOKEN": cluster.token}, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    name = program.stdout.readline().strip()
    if (chosen := next(v for v in cluster if v.name == name)) is not cluster.leader():
        break
    program.kill()
load = Load(cluster, among=[cluster.leader()], size=200, pause=0.02)
fault = spawn("strace", "-f", "-qq", "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=80s", "-p", chosen.process.pid, stderr=subprocess.DEVNULL)
time.sleep(2)
need(fault.poll() is None, "strace could not delay the reads")
began = time.monotonic()
count, idle = map(int, program.communicate("\n", 90)[0].split())
fault.kill()
want(count >= COUNT, f"with two sound validators, the replay got {count} of {COUNT} records in a minute, and none in the last {idle} s; {len(load.times)} writes committed meanwhile")
finish(f"the replay got all {COUNT} records in {time.monotonic() - began:.0f} s")
