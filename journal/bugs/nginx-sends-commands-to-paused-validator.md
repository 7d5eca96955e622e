# nginx sent commands and backups to a paused validator

Found by a black-box test by a model that had not written the code.

## How it showed

With one follower paused behind the shipped file, 2 of 9 commands exited with 4. `weir backup` gave up after 10 s.

## Cause

nginx finds a paused validator only by a timeout. A command [may rightly take 8 s](nginx-times-out-commands-on-slow-disks.md), so it had none that ends before the client's. A backup's steps took turns among all the validators.

## Fix

Both first ask for `/healthz` with `auth_request`, which moves on after a second. The request then goes to the validator that answered. If none does, it goes to any, as before.

## Test

`TestNginxMovesOnFromAPausedUpstreamWithNoSmallWriteToLearnFrom` has its command again, and a backup's step. It fails without the fix. `TestACommandArrivesWholeEvenIfNoUpstreamIsHealthy` covers the way round.

## Cost

Each such request takes one more round trip and a connection of its own. nginx needs the module `auth_request`. A validator that is paused between the question and the command still makes that one unknown.
