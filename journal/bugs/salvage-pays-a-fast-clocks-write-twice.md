# After a salvage, a fast clock's UUIDv7 committed twice

It was found by a black-box test by a model that had not written the code.

## How it showed

A gateway whose clock was a minute fast committed a write, which was trimmed. A salvage lost its ID, and said that a retry would get `too_old`. It committed again.

## Cause

The limit for lost IDs came from the date of the next intact batch, and so covered only IDs with a true date.

## Fix

The manifest's summaries of times outlive the records, so the limit now reaches the latest time in a lost ID. For a backup of the old format the watermarks do the same. The salvage prints that time.

**A part remained, and [was fixed later](salvage-cannot-bar-an-id-of-the-future.md).** A limit bars every lower ID too, so one for an ID of next year would stop all gateways until then. No limit goes over ten minutes past the salvage. If an ID is dated later, or the times are unknown, the salvage needs `--accept-doubles`, and says that some could commit twice.

## Test

`TestASalvageBarsTheLostIDsOfAFastClock`, which failed before the fix, and the script.

## Cost

The summaries name no gateway. So one lost ID that is dated ahead makes every gateway's unsent or undone IDs up to that time `too_old`.
