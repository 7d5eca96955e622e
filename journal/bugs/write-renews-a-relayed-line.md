# `weir write` gave a new ID to a line that a proxy may have committed

Found by a black-box test by a model that had not written the code.

## How it showed

A proxy resent a committed line without saying so, and passed on the refusal. The command was suspended until the log had forgotten the ID. It then wrote the line again under a new one, and exited with 0.

## Cause

Only the command's summary knew that [a relayed refusal](hidden-resend-reads-as-refused.md) leaves a doubt. The renewal of IDs did not.

## Fix

Such a line is left out, and the command exits with 4 and keeps its note. The answer `too_old` itself does not mark an entry as relayed, so a line that was never refused is still renewed.

## Test

`TestALineThatAProxyMayHaveSentTwiceGetsNoNewID`, which fails without the fix.

## Cost

Behind a proxy that says nothing of its resends, a line that was refused and then becomes too old needs a person.

## Its test today

`weir write` now [derives its IDs from the job's name](../write-jobs.md), and never renews one. `TestAJobBeyondTheHorizonStopsInDoubt` demands exit code 4 and no new record once a committed line is `too_old`.
