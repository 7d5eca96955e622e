# A restore kept another attempt's tombstones

It was found by a black-box test by a model that had not written the code.

## How it showed

A restore was interrupted, and run again with `--all-history`. Position 1 could be read, but its retry got `too_old`, and a later recovery trimmed the restored history.

## Cause

The second attempt started its log elsewhere, but removed only the derived runs of the ID index.

## Fix

Every attempt starts with an empty index. `weir verify` and `weir vouch` now fail a restored folder that has forgotten IDs past its horizon.

## Test

`TestARestoreKeepsNoTombstoneOfAnotherAttempt`, which failed before the fix.

## What was tried

The check cannot be made of every folder. A validator forgets IDs on a peer's word, before its own log has the trim, so the check covers only positions that a recovery kept.

## Cost

A restore that is run again copies the saved IDs again.
