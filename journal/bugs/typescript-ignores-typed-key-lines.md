# The TypeScript client ignored a `key-version:` line that Go reads

Found by a black-box test by a model that had not written the code.

## How it showed

Its writes were rejected with `bad_signature`.

## Cause

Its pattern allowed only one spelling.

## Fix

It allows any case and spacing, and takes the last of several lines, as Go does.

## Test

The case for typed lines in `clients/typescript/test/key.test.ts`.

## What else was weighed or tried

Nothing else.

## Cost

None.

## Its test today

The case is "a key file reads the same with CRLF, a byte-order mark, blank lines and typed lines".
