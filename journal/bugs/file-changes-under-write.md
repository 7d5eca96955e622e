# `weir write --file` succeeded although its file had been rewritten

Found by a black-box test by a model that had not written the code.

## How it showed

The next export emptied the file while 60,000 lines were being sent. The command exited with 0 and removed its note. Most lines were missing, and half of one had committed.

## Cause

The file was read twice, once to check it and once to send it, and nothing compared the two.

## Fix

`steadyFile` keeps a hash of each block of 256 KiB from the first pass. A later pass gets a block only if it is the same, and the last block's length is part of that. Otherwise the command exits with 2 and keeps the run.

## Test

`TestAFileThatChangesGivesNoUncheckedLine`, with a file that is emptied, cut, grown and rewritten.

## What else was weighed or tried

Sending a private copy would let the run finish. It needs the input's size on a disk, even with `--id`, and would exit with 0 for a file that was still growing. Comparing digests at the end would come after the fragment had committed.

## Cost

8 bytes of memory for each block. A file that differs at each read, such as one under `/proc`, must come through a pipe.
