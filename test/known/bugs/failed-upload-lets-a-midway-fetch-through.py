"""The bucket recipe keeps the whole history (K6), and refuses a folder that is behind the archive.

Another host fetches the archive as an upload begins. That upload sends every file, and the bucket is then out of reach
for its second mark. The log is trimmed, and the other host's timer starts.
    --cut       the bucket is out of reach before the checkpoint and the label are sent
    --control   the second mark is sent
    --no-trim   control: the log is not trimmed
"""
import re
from lab import *

has = lambda flag: flag in sys.argv
cluster, old, new = Cluster(1, lab={"segment_bytes": 64 << 10, "index_span": 512}).found(), ROOT / "old", ROOT / "new"
old.mkdir(), new.mkdir()
page = open("docs/backup.md").read()
recipe = re.findall(r"```sh\n(.*?)```", page.split("## An encrypted archive in a bucket")[1], re.S)[1]
env = {"PATH": f"{PROGRAMS}:{os.environ['PATH']}", "HOME": str(ROOT), "WEIR_PROFILE": str(cluster.profile)}
def shell(host, script, say=None):
    done = subprocess.run(["sh", "-c", script], cwd=host, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    say and print(say, "-> exit", done.returncode, " ".join(done.stdout.split())[-260:], flush=True)
    return done.returncode
def archived(name):
    need(shell(new, f"rclone copy vault:weir {name}") == 0, "the fetch failed")
    return {json.loads(line)["position"] for line in cluster.weir("read", "--json", "--backup", new / name).stdout.splitlines()}
need(shell(old, f"rclone config create vault alias remote={ROOT}/vault") == 0, "rclone made no vault")
cluster.fill(60, 4000)
need(shell(old, recipe) == 0, "the recipe failed")
cluster.fill(100, 4000)
fails = "never" if has("--control") else "'copy weir-backup vault:weir'" if has("--cut") else "*uploads*"
shell(old, f"""rclone() {{ case "$*" in
  *--exclude*) command rclone copy vault:weir {new}/weir-backup; fetched=1 ;;
  {fails}) [ -z "$fetched" ] || return 1 ;;
esac; command rclone "$@"; }}
""" + recipe, "the old host's last run")
had = archived("sound")
need(has("--cut") or had == set(range(1, 161)), "the archive was not whole")
cluster.fill(10, 4000)
has("--no-trim") or cluster.must("trim", "--through", 150, "--yes")
time.sleep(1)
shell(new, "weir backup weir-backup --rely", "rely")
shell(new, recipe, "timer")
gone = had - archived("fetched")
shell(new, "weir verify fetched", "verify")
want(not gone, f"{len(gone)} of the {len(had)} archived records cannot be read")
finish(f"the archive keeps its {len(had)} records")
