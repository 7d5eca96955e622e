# A name from before an upgrade got 503 from a healthy log, where its repeat got 202

CI found it, in `TestAnOutboxThatIsUpgradedFirstAndUnderLoadLosesAndDoublesNothing`.

## How it showed

Eight callers repeated names from before an upgrade from 0.4.0 at an empty outbox. On a busy machine one got `unconfirmed`, which also ends a `POST` before its later transfers. Nothing was lost or paid twice.

## Cause

The void of such a name follows a search of up to 64 old payments, with two questions for each. A name that comes during a search waits for that one and then for its own, and each may take three seconds or more. `Put` waits three in all. It was meant to answer `cancelling` when searches are slow, but knew of that only once a single search had run out of time.

## Fix

When its wait ends, `Put` answers `cancelling` for every name that needs a search (`outbox/tooold.go`). The row is on disk by then, and a repeat already got that answer. The 410 still waits for the void or the search.

## Test

`TestANameThatWaitsBehindAnothersSearchIsCancelling`, in which no search runs out of time.

## What else was weighed or tried

Remembering the old payments would halve a search, and a longer wait would hide it, but a slower machine would meet either limit again.

## Cost

None.

## Why it needs no test

Neither outboxes nor validators [search for later IDs](../serving-beside-one-release.md) any more. The tests above went with that code.
