# Snapshots of replaced validators take writes

The model that wrote the rule for growths named it, and one that had not reproduced it.

## How it showed

Three validators were replaced one at a time. Their hosts then started on snapshots of their whole machines, and gave a position that the new three had given, in the same epoch.

One replacement is enough, if another voter was down meanwhile. It then takes the snapshots of the removed validator and of one present voter.

## Fix

[A removal waits until enough of the epoch's first voters know of it, or for a new epoch.](../a-removal-needs-witnesses.md)

## Test

`TestSnapshotsOfReplacedValidatorsTakeNoWrite` and `TestAVoterThatHasMissedAReplacementIsNoWitnessOfIt`.
