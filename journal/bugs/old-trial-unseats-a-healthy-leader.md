# A healthy leader handed over to a follower whose link had narrowed

Found by running more seeds of a simulated test that had only one.

## How it showed

Both followers' links were halved every three seconds. In one seed of 19, the leader handed over because "its links or its cores are slow". Its successor was slower, and the cluster paused for an election.

## Cause

A follower proves its links by a trial, whose pass stood for ten seconds. The leader acted on one that was five seconds old, and the link had been halved since.

## Fix

A pass is repeated every two seconds, and stands only while those succeed. The leader waits three seconds before such a handover, so it has seen at least one fresh trial.

## Test

`TestNoLeaderHandsOverOnTheWordOfAnOldTrial` fails in seed 18 without the fix. With it, 60 seeds pass. It was not shown on real processes.

## Cost

While a leader is slow and a follower is not, that follower sends its padding five times as often.
