# A restore into another data folder is given up unnoticed

Found by a black-box test by a model that had not written the code. It is open. The fixes below were only reasoned, and none was built.

## How it showed

The old folders were started with no `weir vouch --after`, and went on unasked. A worker never got back two records that it had undone.

## Cause, and what a fix would take

A host remembers a restore by the data folder's path. A memory by log and name would have no durable place, since only that folder's volume is known to be writable. In `runtime_dir` it would last until a reboot, and would also stop a second site or a copy of the log that shares the host on purpose.

## Test

`test/known/bugs/abandoned-restore-in-another-folder-goes-unnoticed.py` is expected to fail.
