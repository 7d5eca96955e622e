"""A worker undoes two records for a restore, which is then given up. The hosts reboot before the old data folders are started again,
so no marker tells of the restore. The worker must get those records again, or its shard must stop."""
from lab import *
import runpy

sys.argv.append("--reboot")
runpy.run_path(str(pathlib.Path(__file__).parent.parent / "fixed" / "abandoned-restore-makes-a-worker-skip.py"))
