"""A confluent-kafka job reads until each partition's position is at the latest offset. One that has records, but not the log's last, never gets there.

With --eof it ends at librdkafka's own signal."""
from lab import *
import runpy

sys.argv.append("--mixed")
runpy.run_path(str(pathlib.Path(__file__).parent.parent / "fixed" / "kafka-batch-job-never-reaches-the-end.py"))
