# One snapshot beside a copied folder erased an acknowledged write

Found by a black-box test by a model that had not written the code.

## How it showed

Two voters of three acknowledged a write, and the power failed. One came back on a snapshot, and the other's folder was copied, whole, to a new disk. The position was acknowledged again in epoch 1.

## Cause

A copy takes a new Raft ID, so a unanimous election did without it, as it does without an emptied folder. But it is no old disk, so the snapshot was within the promise. The candidate compared its log only with what the copy had applied, and a crash always leaves entries beyond that.

## Fix

A copy says whose vote it had. If its log ends after the candidate's, the election waits for it (`voting.Seat.Longer`). `weir vouch` on that folder gives the vote back, with no epoch.

With copies in `test/model`, the search at once refuted that first form: the copy may also be all that remembers who won a term. So the candidate stands in a later term than any copy has seen.

## What else was weighed

| Option | Why not |
| --- | --- |
| Weigh the log of every folder that rejoins | A damaged folder counts as lost anyway, and one power cut that garbles a leader's folder would then need an operator. |
| The copy takes its ID back unaided | It would give up the check against two live copies, to spare an operator who has just made the copy. |

The other ways to a new Raft ID are damage, lost files and a roster that has dropped the ID. None leaves a whole folder with a vote. A voter that is still replaying is waited for, and a stuck one is on the roll.

## Cost

After a power cut, the copy of a leader's folder often has the longest log, and the cluster then waits for that vouch. A copy that runs release 0.6.0 does not say that it is one.

## Test

`TestOneSnapshotBesideACopiedFolderErasesNothing` failed without the fix. `TestEveryClauseIsNeeded` has the clauses `longer-copies` and `copies-terms`.
