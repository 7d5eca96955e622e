# A restore forgets the IDs that were spared for a backlog

It was found by a black-box test by a model that had not written the code.

## How it shows

With `--remember-ids 0`, a transfer waits at one outbox while the gateway's later ones are paid and trimmed. A backup is made, and the transfer is then paid. After a restore, which asks for no `--accept-too-old`, the outbox sends it again and gets `too_old`. It lists the transfer, which must then be sent under a new name. A restore with `--all-history` avoids that.

## Cause

The backup holds the trimmed records, and neither the validators' tombstones nor the outboxes' reports. The restored validators make their tombstones anew within seconds, and know of no backlog.

## What was weighed

No fix was coded. Waiting a minute or two after a restore would help only an outbox that is back by then. A full fix has the restore keep every ID of the last six hours, or has backups and archives hold the backlogs. Both change what a restore writes for every log.

## Fix

Outside a lab, [IDs are remembered for at least a day](../the-horizon-guesses-nothing.md), so no write that is younger can be `too_old`. No ID is spared any more, so a restore has none to lose.

## Test

`TestOnlyALabForgetsAnIDWithinADay`. The script now asks for the shortest setting that the log takes.
