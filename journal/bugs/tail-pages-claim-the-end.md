# Over HTTP, each page of a tail said that the log ended there

Found by a black-box test by a model that had not written the code.

## How it showed

A reader that followed 5,000 records until `Next` was above `Last` stopped after about 200, in both clients.

## Cause

The clients made pages of record lines alone. The true end was only in a filtered tail's line of progress, which they dropped as a keep-alive.

## Fix

A filtered page is delivered with its line of progress. In an unfiltered tail, a record's line has `last` whenever the log reaches further than the lines have shown.

## Test

The conformance case "a tail's pages tell where the log ends". The script is `test/known/fixed/tail-pages-claim-the-end.py`.

## What else was weighed or tried

Lines of progress in an unfiltered tail would break readers that expect one record a line.

## Cost

A new optional field. A filtered page waits for up to 128 KiB to arrive. An unfiltered tail learns the end only from validators of 0.6.0.
