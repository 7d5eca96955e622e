# One stale sector corrupted an outbox

Found by a black-box test by a model that had not written the code.

## How it showed

After a power cut, one copy of the journal ended in a sector of a deleted journal. The outbox then called unsent transfers committed.

## Cause

A frame's checksum covers neither its file nor its offset, and the replay applied frames whose numbers went backwards.

## Fix

`mirror.Recover` ignores a frame whose number does not rise above the catalog's and its predecessor's.

## Test

`TestFramesOfADeletedJournalAreNotReplayed`. The script is `test/known/fixed/stale-sector-in-one-journal-corrupts-the-outbox.py`.

## What else was weighed or tried

Putting the file's name into the checksum would need a new format, and the numbers are enough.

## Cost

None.
