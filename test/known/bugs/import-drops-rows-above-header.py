"""A list of gateways is sorted with its header in it, as `sort` and spreadsheets do. `weir gateway import` must register every
row, or refuse the file, or say what it left out. --control leaves the header on top."""
from lab import *

cluster = Cluster(3).found()
names = ["acme", "bakery-2", "megastore", "shop-17", "zeta"]
rows = ["name,public_key,weight"] + [f"{name},{cluster.must('gateway', 'keygen', name, '--out', ROOT / (name + '.key')).strip()},2" for name in names]
(ROOT / "list.csv").write_text("".join(row + "\n" for row in (rows if "--control" in sys.argv else sorted(rows))))
done = cluster.weir("gateway", "import", ROOT / "list.csv")
missing = [name for name in names if cluster.weir("gateway", "list", name).returncode]
want(done.returncode or done.stderr or not missing, f"the import exited with 0, said only {done.stdout.strip()!r}, and left out {missing}")
finish(f"exit {done.returncode}: {done.stdout.strip()} {done.stderr.strip()}")
