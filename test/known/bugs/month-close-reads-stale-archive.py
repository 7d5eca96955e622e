"""The runbook's steps for closing a month must find every transfer, also where the backup is pruned and archived.

The check does what step 3 of "Closing a month" says: only `weir backup`, unless that step mentions the archive or an upload.
With --control, it runs the whole bucket recipe there. The bucket is a local folder.
"""
import re
from lab import *

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
backup, vault, fetched = ROOT / "weir-backup", ROOT / "vault", ROOT / "fetched"


def rclone(*words):
    need(subprocess.call(["rclone", "-q", "--config", os.devnull, "copy", *words]) == 0, "rclone failed")


def recipe():
    cluster.must("backup", backup)
    rclone(backup, vault, "--exclude", "*{checkpoint,label}")
    rclone(backup, vault)
    cluster.must("backup", backup, "--prune")


cluster.fill(50)
recipe()  # the timer's last run
cluster.fill(50)  # the month's last transfers; after these nothing waits

step = re.search(r"## Closing a month.*?\n3\. ([^\n]*)", pathlib.Path("docs/runbook.md").read_text(), re.S)[1]
if "--control" in sys.argv or re.search("archive|upload|recipe|bucket", step):
    recipe()
else:
    cluster.must("backup", backup)
rclone(vault, fetched)  # "If you prune the backup, fetch its archive and read that."
found = len(cluster.must("read", "--backup", fetched, "--since", "2020-01-01", "--json").splitlines())
want(found == 100, f"every step exited with 0, and the month has {found} of its 100 transfers")
finish("the month has all 100 transfers")
