# A Kafka group's refused first commit makes its consumer after the trim, so the next run skips records (open)

Found by a black-box test by a model that had not written the code. 0.5.0 has it too. By the code, it was closed while OffsetFetch made the consumer, and d5114501 reopened it.

A new group assigns its own partition and handles 1 to 10 of 60. The log is trimmed through 50. The client closes, which commits, and runs again. A new group starts at the oldest record, so the retention's next trim is the one that passes it.

Expected: the shard is `trimmed`, and the next run gets `GROUP_AUTHORIZATION_FAILED`, as in the control, which commits once before the trim.

Came: the consumer is at 50. The next run handles 51 to 60, and `poll` gives no error in either run.

It showed in every run (1e1879d0).

Cause: `commit` (internal/frontend/kafka/commits.go) calls `openGroup`, which makes the consumer at the oldest record of now. `take` then refuses with `errBackPastTrim`, which clients only log for an automatic commit, and the consumer stays.

Fix: when a commit makes the consumer, store the committed position, so that the shard is `trimmed`.

## Test

`test/known/bugs/first-kafka-commit-after-a-trim-skips-it.py` shows it.
