# Running `weir write` again

## Problem

After an interruption, the same command must finish the job without doubling a line. Yet two equal lines in a file, or the same text written tomorrow, are separate writes. Content alone cannot tell those cases apart.

## Options

These were weighed by their behaviour. None was timed.

| IDs from | Rerun is safe | Equal lines | Same text later | Time-ordered |
| --- | --- | --- | --- | --- |
| a new UUID for each line | no | kept | kept | yes |
| a hash of the line | yes | merged | merged | no |
| a hash of the file, and the line's number | yes, but not for a pipe | kept | merged | no |
| the file's modification time, and the line's number | until it is copied or touched | kept | merged | nearly |
| an ID that the user passes back | only if they do | kept | kept | yes |
| **a note that lasts while the run is unfinished** | yes | kept | kept | yes |

## Choice

The missing fact is whether the last run finished, so that is what is stored: the first UUIDv7, synced before anything is sent and removed after the result is printed. `--id` remains for those who need no state.

- The note is found by log, gateway and first payload. A path would miss pipes and moved files.
- A lock on the note tells a live run from a dead one, so two equal commands at once stay separate.
- An ID does not depend on its payload. So a changed input gives a conflict, where a hash would quietly give new writes. A file is also compared by digest before anything is sent.
- A resumed run sends every line again. A checkpoint would be quicker, but would skip lines without checking that they are the same.

## What it cannot do

A pipe whose writer dies looks finished. So does a run killed in the instant between removing its note and exiting, though by then it has printed its result. The manual points such jobs to their own IDs.
