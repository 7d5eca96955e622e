"""Over HTTP, each page of records from a client's tail says that the log ends there, so a reader that stops at the end misses the rest.

With --control the same program uses gRPC.
"""
from lab import *

reader = ROOT / "reader"
need(subprocess.call(["go", "build", "-o", reader, pathlib.Path(__file__).with_suffix("") / "main.go"]) == 0, "the reader did not build")
cluster = Cluster(3).found()
cluster.must("write", "--new-job", input="".join(f"pay {i}\n" for i in range(5000)))
grpc = yaml.safe_load(cluster.profile.read_text())["grpc"] if "--control" in sys.argv else []
count, last = map(int, subprocess.check_output([reader, cluster[0].url, str(cluster.log_id), *grpc], env=os.environ | {"WEIR_TOKEN": cluster.token}).split())
want(count == 5000, f"the log ends at 5000, but after {count} records a page had Last {last}, with Next above it")
finish("the reader got all 5000 records before Next was above Last")
