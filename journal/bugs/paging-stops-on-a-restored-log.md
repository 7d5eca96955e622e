# A reader that paged by `Next` alone stopped on any restored log

Found by a black-box test by a model that had not written the code.

## How it showed

A new reader got its first page, and an `EpochError` for its second.

## Cause

The mark of how far a client had read was removed, because one search could raise it for every reader. Nothing took its place for readers that name no epoch.

## Fix

In both languages, a client keeps the exact position and filter at which its latest 1,024 pages and tails ended, and lets a reader go on from one. It does so only while it has been given no epoch, and so has only ever been in one.

## Test

The conformance case "a reader that resumes after a recovery is stopped". It, `wantLog` and the reader of the operations tests page without an epoch again.

## What else was weighed or tried

One mark for all lower positions is what let a search turn the check off.

## Cost

A position stored before a recovery passes if the same client has just ended a page or tail exactly there, with the same filter. Naming the epoch rules that out.
