# A trim in steps forgot its times at a restart

Found on release 0.6.0 by a model that had not written the code. The black-box test also met it once, after a reboot of all validators.

## How it showed

A sole voter crashed in a trim, completed it, and was later restarted in good order. It then answered `trimmed` to every range by the IDs' time.

## Cause

After a crash the index of times lacks the newest records, so noting their times takes several steps. The checkpoint that saved the trim went between them. Files were deleted as soon as their times were in memory, and no further checkpoint fell due.

## Fix

A file is deleted only once a checkpoint holds its times, and a file that waits for that makes one due.

Putting the trim's checkpoint off until all times are noted was weighed. But a trim is confirmed only once it is saved, so the command would wait for reads of up to 256 MiB.

A full disk still deletes on what it has in memory, if its last checkpoint has failed, since nothing else makes room. A checkpoint follows at once. After a crash between the two it asks its peers, and a sole voter is left with unknown times.

## Cost

At most one more checkpoint for each file, and only while times are noted in steps.

## Test

`TestNoFileIsDeletedBeforeItsTimesAreSaved`.
