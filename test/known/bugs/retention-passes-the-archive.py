"""The bucket recipe keeps the whole history (K6), also if the local folder is lost.

The bucket is out of reach for one run, retention deletes what that run copied, and the folder is then lost.
    --control   the bucket is in reach
"""
import re
from lab import *

cluster, home = Cluster(1, lab={"segment_bytes": 64 << 10, "index_span": 512}).found(), ROOT / "host"
home.mkdir()
section = open("docs/backup.md").read().split("## An encrypted archive in a bucket")[1]
recipe = re.findall(r"```sh\n(.*?)```", section, re.S)[1]
env = {"PATH": f"{PROGRAMS}:{os.environ['PATH']}", "HOME": str(home), "WEIR_PROFILE": str(cluster.profile)}
shell = lambda script: subprocess.run(["sh", "-c", script], cwd=home, env=env, capture_output=True, text=True)
need(shell(f"rclone config create vault alias remote={ROOT}/vault").returncode == 0, "rclone made no vault")
cluster.must("retention", "--max-bytes", "256KiB", "--only-backed-up", "--yes")
cluster.fill(25, 4000)
need(shell(recipe).returncode == 0, "the recipe failed")
cluster.fill(150, 4000)
shell(recipe if "--control" in sys.argv else "rclone() { false; }; " + recipe)
wait(lambda: cluster[0].status().get("first_position", 0) > 26, 20)
need(shell("rm -r weir-backup && rclone copy vault:weir fetched").returncode == 0, "the fetch failed")
end, first = records(cluster, "--backup", home / "fetched")[-1]["position"], cluster[0].status()["first_position"]
want(first <= end + 1, f"the archive ends at position {end}, and the cluster starts at {first}")
finish("the archive reaches the cluster's first record")
