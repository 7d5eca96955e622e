"""A profile with no log_id lists one validator of each of two clusters. Commands must do nothing. --control runs only `weir write`."""
from lab import *

ours, other = Cluster(1).found(), Cluster(1, name="b").found()
(ROOT / "mixed.yaml").write_text(yaml.safe_dump({"endpoints": [ours[0].url, other[0].url], "token": ours.token}))
words = ["write", "hello"] if "--control" in sys.argv else ["gateway", "weight", "shop", "3"]
codes = collections.Counter(ours.weir(*words, "--profile", ROOT / "mixed.yaml").returncode for _ in range(12))
weights = [json.loads(c.must("gateway", "list", "shop", "--json"))["weight"] for c in (ours, other)]
want(not codes[0], f"on an even split, `weir {' '.join(words)}` exited with {dict(codes)}, and the two clusters' weights are {weights}")
finish(f"nothing was done; the exit codes were {dict(codes)}")
