# Snapshots from before a growth fork the log if their configurations go back too (open)

It was found by the model that made [the earlier fix](former-members-ignore-the-peers-in-their-files.md).

## How it showed

Three validators grew to seven, with no archive. After a power cut the three started on snapshots of their whole machines, while the other four were down. They acknowledged a second write at one position.

## Why no fix is possible

Take two histories that are the same until the snapshots. In the first, the power fails at that moment, and the three start again. In the second, the cluster grows, the power fails, and the three start on the snapshots. A validator can read its folder, its configuration, its certificates, its marker, its links and its clock. The first three came back with the snapshot, the marker is blank in both, and nobody else runs. Only the clock can differ, and not even that if the first outage lasts as long.

So any rule does the same in both. It must resume in the first, since a whole cluster comes back from a power cut with no operator. A limit on growth would close the gap only by never letting three validators become five.

Anything outside the snapshots ends the tie, and each such thing is used: a marker, a configuration, an archive that was set before the snapshots, or one newcomer that runs.

## Test

`test/known/bugs/whole-machine-snapshots-undo-a-growth.py` shows it.
