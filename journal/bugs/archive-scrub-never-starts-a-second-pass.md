# The archive's scrub never began a second pass

It was found by a black-box test by a model that had not written the code.

## How it showed

Under two writes a second, a deleted object was still missing after thirty rounds, and the status showed no problem.

## Cause

The scrub went back to the start only if it was at the end as a round began. By then the last round had always added an object.

## Fix

The round that ends a pass begins the next.

## Test

`TestTheScrubBeginsAnotherPassWhileWritesGoOn`, which failed before the fix.

## What was tried

Clearing the scrub's place at the end of a pass would leave a small archive's `scrubbed_position` at zero. A log that grows faster than the scrub reads still ends no pass, and relies on the reading before each trim.

## Cost

One round in each pass reads up to twice as much.
