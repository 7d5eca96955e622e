# A log that 0.3.0 restored from a pruned backup with `--all-history` cannot be archived (open)

Found by a black-box test by a model that had not written the code.

Restore a pruned backup with 0.3.0 and `--all-history`. Upgrade by way of 0.4.0, with no trim since. Set an archive.

Expected: it begins at the log's first record.

Came: it stays `unavailable`, with "reading the log of v2: entry 1: trimmed from the log". Every trim is rejected for that problem, though by the code one trim would cure it.

It showed 2 times in 2. The control restores with no `--all-history`, and passes. So does the same restore by 0.4.0.

Cause: such a log starts past its trim point, as internal/protocol/transfer/start.go allows. `keepArchive` in internal/server/archive.go takes `Start` from `Keeper.TrimPoint`, which then gives zero. By reading, `Snapshot.Force` can leave the same state in this release, when it calls `MoveTrimBack(cluster, nil, 0)`.

Fix: have a leader commit a trim to its log's start, once a majority is known to hold nothing earlier.

## Test

`test/known/bugs/log-that-0.3.0-restored-cannot-be-archived.py` shows it.
