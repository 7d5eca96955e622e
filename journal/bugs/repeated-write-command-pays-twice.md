# Repeating a failed `weir write --file` wrote every line again

Found by a black-box test by a model that had not written the code.

## How it showed

A proxy lost the answers, and the command exited with 4. The same command then exited with 0, and all ten lines were in the log twice. Release 0.4.0 had taught scripts to repeat it.

## Cause

With no `--job` the command made a random name, so its shortest form was the unsafe one.

## Fix

A file or a pipe with no job and no IDs is refused before anything is sent. `--new-job` asks for a made name.

## Test

`TestAFileOrAPipeWithNoJobIsRefused`. The script is `test/known/fixed/repeated-write-command-pays-twice.py`.

## What else was weighed or tried

Allowing it when standard error is a terminal would let a script pass its trial and fail at night. Text that is typed or given as an argument is still a new job each time, so that a first write stays one short command.

## Cost

Scripts that pipe lines in need a flag.
