# One large write stalled its gateway

Found by a black-box test by a model that had not written the code.

## How it showed

In a rush, a batch of 300 short writes and one of 160 KB took up to 13 s, though its paces added up to 0.1 s.

## Cause

A pace is for writes as large as the one that was answered. The pacers applied the last answer's pace to the whole of the last group.

## The fix

In both pacers the pace counts in full for one write of a group. The others together wait for at most 100 ms. At the pace that let them go, they needed 8 ms.

## What it cost

A gateway whose pace truly falls over twelvefold at once sends its next, smaller group early.

## Tests

`TestALargeWritesPaceIsNotChargedForItsWholeGroup` and its TypeScript twin failed without the fix. `clients/conformance` has the case too. The script of this name shows it on real processes.
