"""A very long retention is set over HTTP. `weir retention` must show what is in force, or the command must be rejected.
--control sets 30 days."""
from lab import *

cluster = Cluster(3).found()
v, seconds = cluster.leader(), 30 * 86400 if "--control" in sys.argv else 2**62
command = {"set_retention": {"max_seconds": seconds, "remember_id_seconds": seconds}}
code, answer = v.call("/v1/admin", command)
if code == 428:
    code, answer = v.call("/v1/admin?ticket=" + answer["ticket"], command)
shown = cluster.must("retention").strip()
want(code == 400 or " 0 " not in shown and "-" not in shown, f"with both ages set to {seconds} s, `weir retention` says: {shown}")
finish(shown)
