# A restore of a backup from before a growth has readers undo everything

Found by a black-box test by a model that had not written the code. It is open. The fixes below were only reasoned, and none was built.

## How it showed

A backup held every record, and a growth followed it. After its restore a reader was told to undo all after position 0, and then got `trimmed`.

## Cause, and what a fix would take

Readers' cursors name the growth's epoch, which the restored log has never heard of. So it keeps nothing of theirs, which is safe, and is far more than was lost. The restored log holds the same bytes whether that epoch was a growth of its own parent or another restore, so only the cursor can tell.

| Option | Why it was not built |
| --- | --- |
| The cursor also names the growth's parent and first position | It has 6 spare characters of its 96, and both clients parse it. |
| Cursors keep the parent's epoch through a growth | Old snapshots would then take them, which the growth is there to prevent. |
| A growth's number encodes its parent | Two restores within a second would pass for a parent and its growth. |

## Test

`test/known/bugs/restore-of-a-backup-from-before-a-growth-undoes-all-history.py` is expected to fail.
