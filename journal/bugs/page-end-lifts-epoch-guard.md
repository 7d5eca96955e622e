# One reader's page, or its `AcceptEpoch`, let another pass a recovery

The first form was found by a black-box test by a model that had not written the code, and the second by reading the code.

## How it showed

Both take readers that share a client and name no epoch.

1. A program paged through a restored log in tens. Another reader then resumed at its stored position 21, past reused positions, and got no error.
2. Two readers were paging when the log was recovered. One had the `EpochError` and accepted the epoch. The other went on from its old position with no error.

## Cause

The client kept every place where a page had ended, as leave for any number of readers to start there. It kept nothing of the epoch in which a reader had stopped.

## Fix

In both languages, a *bookmark* now stands for one reader. It holds the epoch in which that reader stopped, and the read that goes on from it uses it up. So a reader leaves nothing behind on its way, and one that stopped before a recovery gets its own error, whoever has accepted the new epoch.

## Test

The conformance cases "a reader that resumes after a recovery is stopped" and "one reader's acceptance does not speak for another". Both fail without the fix.

## What is left, and why

A position that the client did not hand out carries no epoch. Two cases remain, and `reader-resumes-under-anothers-epoch` shows both.

- A reader resumes from storage after another has accepted the new epoch. Its calls are just those of one reader that has put its records right, which the manual lets go on at any position.
- It resumes at exactly the position where another reader has stopped and not yet gone on. Its call is just the one that the other reader would make.

The client could only refuse both programs of each pair. That was built for the second case, by deleting the leave that a bookmark gives. It stopped every reader that pages by `Next` alone at its second page, for good, on any log that has ever been restored. That is [a bug which had been fixed before](paging-stops-on-a-restored-log.md), so it was undone.

For the first case a Go client was built in which `AcceptEpoch` speaks for no reader. A lone reader that had had its error, accepted the epoch and asked again then got the same error. Two conformance cases failed at that step, which is the manual's way to go on, so this was undone too. Letting only one read pass for each acceptance would not help: in the script the other reader's is the next, at the same position.

Naming the epoch, in `Query.Epoch` or with `TailIn`, rules out both.

## Cost

On a recovered log, a reader that names no epoch and reads the same later page twice gets a needless `EpochError`.
