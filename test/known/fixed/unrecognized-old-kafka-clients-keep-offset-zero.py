"""A client with a version of Fetch below 11 that does not call itself kafka-python stays at offset 0 until its partition has a record,
so a new connection skips a trim. Here it is kafka-python 2.0 with a `client_id` of its own."""
from lab import *
import runpy

sys.argv += ["--renamed", "--trimmed"]
runpy.run_path(str(pathlib.Path(__file__).parent.parent / "fixed" / "old-kafka-clients-keep-offset-zero.py"))
