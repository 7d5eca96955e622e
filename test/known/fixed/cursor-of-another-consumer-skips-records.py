"""A consumer is replaced by one with another name and number of shards, and a worker keeps its stored cursor. It skips records, with no error."""
from lab import *
import runpy

sys.argv.append("--renamed")
runpy.run_path(str(pathlib.Path(__file__).parent / "cursor-of-another-sharding-skips-records.py"))
