# The epoch of a move passed for a growth, though it may lose writes

Five black-box tests by a model that had not written the code found it. In each, most folders were moved and vouched for, and the copies were old ones.

## How it showed

- A replica that had been away came back behind a trim, and kept its IDs of the undone writes. Once it led, it acknowledged those at other records' positions, and committed an ID twice.
- A worker with no cursor of its own got other records at positions that it had applied.
- The copies ended in an entry that had later been overridden. The epoch called its position kept, so a reader that held the true record went on.
- An undone payment of a gateway with a deadline was overdue, and so was never paid again.
- Copies from before the upgrade from 0.6.0 began no epoch, and gave acknowledged positions out again.

## Cause

[The first fix](vouch-for-old-copies-makes-two-histories-of-one-epoch.md) borrowed a growth's epoch, in order to keep the tokens and keys. But that kind tells everything else that nothing was lost, and exists only from level 6 on.

## Fix

A move begins the epoch that going on without a voter does, with `Rights.kept` in place of a new token. Below level 6 a validator of 0.6.0 would not know that field, so the cluster waits for an ordinary vouch, and says so.

| Option | Why, or why not |
| --- | --- |
| Mend each place that passes over a lossless epoch | There are about ten, among them the deadlines' floors, the outboxes' turns and the retention's backup. Each is right for a growth. |
| Write the new field below level 6 too | A voter or a replica of 0.6.0 would take it for an empty token. |
| **An epoch that may lose writes, and keeps the rights** | Chosen. It removes a case from the election. |

## Cost

Nothing tells current copies from old ones, so every move of a majority costs what a recovery does, but for the tokens and keys. Workers with no cursor of their own wait for `weir consumer resume`, outboxes hold new transfers for about a minute, and no consumer makes itself any more. To avoid that, move one validator at a time.

## A mistake in the first form

It let writers go by that epoch's date, as for any other vouch. But the folders may have been vouched for before a restore, and elect a leader unaided when they come back. The same model showed a writer going back to them. So the epoch is marked `moved`, and has its parent's date for both clients and for `weir vouch --after`, as a growth's does. `TestOnlyAVouchTakesAMovedClusterPastAnEpochFromBeforeItsElection` checks that.

## Test

`TestVouchedCopiesBeginAnEpochOnlyIfTheyAreAMajority` and `test/known/fixed/vouched-copies-from-before-the-upgrade-begin-no-epoch.py`.
