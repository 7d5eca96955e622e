"""A synchronous TypeScript worker passes over 20,000 notes, and then takes 25 ms for each payment. One call outlasts the lease, and its records come twice."""
from lab import *
import runpy

sys.argv.append("--sudden")
runpy.run_path(str(pathlib.Path(__file__).parent / "typescript-worker-repeats-an-uneven-backlog.py"))
