# A Kafka commit with metadata for many partitions is never answered (open)

Found by a black-box test by a model that had not written the code. 0.5.0 has it too.

kafka-python commits 1,024 partitions with 256 bytes each. That is over the 128 KiB that a request may have, so the validator closes the connection, and logs why. The client repeats it for ever.

No fix was tried. Parsing may take 224 times a request's size, so a higher limit needs another parser.

## Test

`test/known/bugs/large-kafka-commit-is-never-answered.py` shows it.
