# Snapshots from before a growth still fork the log if their configurations go back too (open)

Found by the model that made the earlier fix. What remains of former-members-ignore-the-peers-in-their-files. With no archive or marker, all their inputs are those of a true cluster of three, so no rule can close it (the argument is in that bug's journal). guarantees.md states it. Keep weir.yaml off the snapshots, or discard them after a growth.

## Test

`test/known/bugs/whole-machine-snapshots-undo-a-growth.py` shows it.
