# A forced recovery undid a fresh trim, and a start hid lost files from it

It was found by a black-box test by a model that had not written the code.

## How it showed

A validator stopped just after a trim, and one of the trimmed records was damaged. `weir recover --drop-from-damage` ended the log there, and 91 trimmed writes committed again.

A validator that had lost its newest files was started once. A recovery then dropped their records without demanding the flag.

## Cause

The recovery looked for a trim only in the checkpoint, which follows a command by up to 5 s, and in the entries before the damage. A start takes a new Raft ID, and then clears the folder's suspicion.

## Fix

If the log is cut short, the recovery applies every later entry that it can still read, in any file, and refuses if they trim past its end. It also refuses if the last run of sealed IDs begins after every trim that it knows of, and no retention is set, since only a trim can have sealed it.

It demands the flag of a folder whose Raft ID has not yet taken its place in the folder's own list of members. That needs no new format, so it holds for the folders of earlier releases.

## Test

`TestARecoveryUndoesNoTrimThatItsCheckpointLacks` and `TestAStartDoesNotHideLostFilesFromARecovery`, which failed before the fix.

## What was tried

Taking all sealed IDs for trimmed refused sound recoveries, since a run goes on past the trim. The seeded test of epochs showed that.

Treating a rejoining validator's log as cut short refused it even with `--accept-too-old`, since its checkpoint is a peer's. It now only needs the flag.

## Cost

The folder of any validator that was rejoining needs the flag. If the trim's entry is lost with its file, and nothing else tells of it, the folder is the same as that of a validator which never heard of the trim. So a trim is now [saved in a checkpoint before it is confirmed](recovery-loses-a-fresh-trim-with-its-file.md).
