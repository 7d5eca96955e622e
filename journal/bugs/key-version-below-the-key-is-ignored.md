# A `Key-Version` line below the key was ignored

Found by a black-box test by a model that had not written the code.

## How it showed

The line was appended to a key file. The key signed as version 1, and its writes got `bad_signature`.

## Cause

Both clients looked for labels only above the key.

## Fix

They look in the whole file.

## Test

The conformance case "a version below the key in its file counts". The script is `test/known/fixed/key-version-below-the-key-is-ignored.py`.

## Cost

None.
