# A new Kafka group skips a trim if another partition's client commits first (open)

Found by a black-box test by a model that had not written the code. 0.5.0 has it too.

Two clients of a new group pick a partition each, and a trim overtakes one. The other commits first, which makes the consumer at the trim point. The slow one's commit is refused, which it only logs, and its next run goes on after the trim.

[The earlier fix](first-kafka-commit-after-a-trim-skips-it.md) covers only the commit that makes the consumer. A shard that has never had a commit could take one from behind the trim, and so become `trimmed`. That has not been tried.

## Test

`test/known/bugs/second-kafka-clients-first-commit-skips-a-trim.py` shows it.
