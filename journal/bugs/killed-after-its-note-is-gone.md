# A `weir write` that was killed as it ended was doubled by its repeat

Found by a black-box test by a model that had not written the code.

## How it showed

A kill just after the note had gone gave a failed command, whose repeat wrote every line again. About 5% of random kills hit that time.

## Cause

The command removed its note, synced the folder and closed its connections before it exited.

## Fix

The window is much narrower, and is not closed. A finished run first dates its note so that a repeat must ask, and syncs that. It then removes the note as its last act, with no sync, since a note that a power cut brings back can only cause a question.

## Test

`TestARunThatIsKilledWhileItEndsIsNotDoubled`. A script that spins until the note has gone and kills at once still doubles the run. Of kills at random moments on a busy machine, 35 of 1,129 led to doubled lines before, and none of 1,099 after; 9 of those repeats asked.

## What else was weighed or tried

No call both removes a file and exits. Keeping a finished note for the hour would close the window, but `weir write hello` could then not be run twice, and a finished input is promised to be written anew.

The script of this name still shows it, and no order of steps can change that. The next run sees only the disk, and must write anew after an exit with 0. So the disk must say "finished" at some moment before that exit, and a kill just after that moment leaves the same disk.

A process that outlives the command could learn its exit status, as Linux 6.15 allows, and put the note back. That would cover a kill of the one process. It would not cover a kill of its container or its service, which ends both, so it was not built.

Keeping the finished note was built. A new input that shared a line with a finished one then exited with 2 and asked, which ends the promise that a finished input is written anew, so it was undone.

## Cost

A command that is killed after it has printed its result makes its repeat ask.

## Its test today

`weir write` now [derives its IDs from the job's name](../write-jobs.md), and keeps no note. `TestAJobThatIsKilledAnywhereIsFinishedFromAnotherHost` kills runs at any moment, and finishes each with none of its files.
