"""A client with a version of Fetch below 11 that may compare a stored offset with the earliest is given 0 for that, and stays there until
its partition has a record. So a new connection skips a trim. Here kafka-python 2.0 has a `client_id` of its own, and asks for the latest
offset first, as sarama does. kafka-go meets the same if it starts in a log that has been trimmed."""
from lab import *
import runpy

sys.argv += ["--renamed", "--latest-first"]
runpy.run_path(str(pathlib.Path(__file__).parent / "old-kafka-clients-keep-offset-zero.py"))
