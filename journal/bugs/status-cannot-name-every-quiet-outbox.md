# A month could be closed without a quiet outbox

Found by a black-box test by a model that had not written the code.

## How it showed

The manual said to ask the merchants under `Reports`, which names two. An eleventh outbox with a waiting transfer was in no form of the status.

## Cause

The status keeps only the ten quietest, and nothing listed the rest.

## Fix

`weir status --unsettled DEADLINE` pages through all registered gateways, and lists each one whose reports do not prove that it has sent everything from before then. That includes gateways with no known outbox.

## Test

`TestEveryGatewayThatMayHoldATransferFromBeforeADeadlineIsListed`, with 35,000 gateways. The script is `test/known/fixed/status-cannot-name-every-quiet-outbox.py`.

## What else was weighed or tried

Longer lists in the status would be sent every second to every open page, and still be cut somewhere. The script now follows the new step.

## Cost

One more route, which a proxy with a list of routes must be given.
