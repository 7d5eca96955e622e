# Commands were carried out while the endpoints were split between two logs

Found by a black-box test by a model that had not written the code.

## How it showed

With no `log_id` and one endpoint of each of two clusters, half of the commands took effect, and the rest sent the token to the other cluster.

## Cause

Commands must work before a log is founded, so they ignored any failure to choose one.

## Fix

A tie is now an error of its own, which stops them.

## Test

`TestNoCommandIsSentWhileTheEndpointsAreEvenlySplit`.

## What else was weighed or tried

Nothing else.

## Cost

None.

## Its test today

A client now needs the log's ID. `TestACommandReachesOnlyItsOwnLogWhenTheEndpointsAreEvenlySplit` has the even split, and `TestAClientWithNoLogIDNeitherWritesNorReadsNorCommands` the missing ID.
