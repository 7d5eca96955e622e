# With a member away, or the archive lost, a worker undid work that the log could not give back

Found by a black-box test by a model that had not written the code.

## How it showed

One backup of a trimmed log was restored twice. `examples/settlement` undid all 101 postings, and then got no record.

## Cause

The check before an undo believed the guess that a silent member had the key, and ignored the archive's problem.

## Fix

An archive with a lasting problem counts as not served, so the worker stops. Otherwise a validator tells a worker to undo trimmed records only once it has itself fetched the first of them.

## Test

The script of this name, also with `--emptied`.

## What else was weighed or tried

Reading every record back first would outlast a claim. So damage further on, which nothing has yet found, is still met only after the undo.

## Cost

Such a claim waits for one download, at a validator that has the key.
