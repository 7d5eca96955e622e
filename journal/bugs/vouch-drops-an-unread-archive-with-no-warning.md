# A vouch dropped an archive that nobody could read, with no word of it

Found by a black-box test by a model that had not written the code.

## How it showed

The vouch was run beside a voter that had missed `weir archive set`. The other voter knew of the archive, but its volume was not mounted. The command exited with 0, and five archived records were given up.

## Cause

The command reported only its own validator's trouble with the archive, and that validator knew of none.

## Fix

While there is no leader, pulses say which archive a validator has. A vouch is refused where the member that has applied the most has another, unless it has `--drop-archived`. The refusal and the status name the host to use. This also covers an archive that has moved.

## What else was weighed

Passing on the winner's trouble would tell the operator only once the election is under way.

## Cost and limits

The command may have to be run on another host. There an archive that cannot be read still gives only a warning, since a bucket that is away must not stop the cluster.

## Test

`TestAVouchIsTakenOnlyWhereTheArchiveIsKnown` failed without the fix.
