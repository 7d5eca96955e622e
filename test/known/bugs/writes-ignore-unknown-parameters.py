"""An unknown or repeated query parameter is an error on every route, and a missing signature is 401 bad_signature. After a restore, a write
whose `epoch` is misspelt or given twice must not commit. With --control the same mistakes are made on a read, and `epoch` is spelt right."""
from lab import *

cluster = Cluster(1).found()
v = cluster[0]
cluster.fill(1)
cluster.must("backup", ROOT / "backup")
epoch = restore(cluster, ROOT / "backup")
need(wait(v.ready, 20), "the validator is not ready")
write = lambda: cluster.sign(new_id(), b"pay 12.50")
unsigned = write() | {"signature": ""}
if "--control" in sys.argv:
    cases = [("/v1/records?From=1", None, 400), ("/v1/records?from=1&from=2", None, 400), ("/v1/write?epoch=1", write(), 503), ("/v1/write", unsigned, 401)]
else:
    del unsigned["signature"]
    cases = [("/v1/write?Epoch=1", write(), 400), (f"/v1/write?epoch={epoch}&epoch=1", write(), 400), ("/v1/writes?ordered=true", {"writes": [write()]}, 400),
             ("/v1/status?gateway=shop", None, 400), ("/v1/write", unsigned, 401)]
for path, body, status in cases:
    code, answer = v.call(path, body)
    result = answer.get("results", [answer])[0]
    want(code == status, f"{path}{' with no signature' * (body is unsigned)} got {code} {result.get('reason') or result.get('outcome', '')}, not {status}")
finish(f"all {len(cases)} requests got the listed status")
