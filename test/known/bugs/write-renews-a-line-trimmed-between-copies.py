"""A proxy loses the answer to a line of `weir write`, and sends it again without saying so. The log is trimmed between the two copies.
The line must not get a new ID. With --control the proxy says `Weir-Proxy: resent`.
"""
from lab import *

cluster = Cluster(1).found()
proxy, done = Proxy(cluster), threading.Event()
forward = proxy.forward


def resend(method, path, body, headers):
    if path.startswith("/v1/write") and not done.is_set():
        done.set()
        forward(method, path, body, headers)
        first, = records(cluster)
        cluster.must("trim", "--through", 1, "--yes")
        wait(lambda: cluster[0].call(f"/v1/lookup?gateway=shop&id={first['id']}")[0] == 410, 8)
        headers = headers | ({"Weir-Proxy": "resent"} if "--control" in sys.argv else {})
    return forward(method, path, body, headers)


proxy.forward = resend
job = cluster.weir("write", "sale-1", "--endpoint", proxy.url)
again = records(cluster, "--from", 2)
want(not again, f"weir write exited with {job.returncode}, and the line committed again under a new ID")
finish(f"the line committed once, and weir write exited with {job.returncode}")
