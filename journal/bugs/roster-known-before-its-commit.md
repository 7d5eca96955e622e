# Two of three voters elected nobody after they had heard of a removal

Found by a black-box test by a model that had not written the code.

## How it showed

Of four voters, one was dead and being removed. The leader was killed just after the others had listed the new members, and they never elected another.

## Cause

The new members come in a pulse, and the commit index only with a later message. A validator took the commit only from a peer that was still linked, and the only one that had applied it was dead.

## Fix

A validator keeps the pulse that brought it a newer list of members, and takes its word too.

## Test

`TestVotersThatHeardOfARemovalOnlyFromTheDeadLeaderElectAnother`, in the simulation. Its first version passed without the fix, since the dead leader's link stayed open. With the link closed, it failed.

## What else was weighed

Sending the commit index sooner would only shorten the window, as it travels on another connection.

## Cost

None.
