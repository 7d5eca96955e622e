"""A worker undoes two records for a restore, which is then given up. The old data folders are started again on hosts that keep nothing of it,
as when it ran on others. No shard stops, and the worker never gets those records back."""
from lab import *
import runpy

sys.argv += ["--reboot", "--elsewhere"]
runpy.run_path(str(pathlib.Path(__file__).parent / "abandoned-restore-makes-a-worker-skip.py"))
