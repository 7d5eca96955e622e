# An archive that was taken back served the copy's records

It was found by a black-box test by a model that had not written the code. 0.5.0 has it too.

## How it showed

A quiet log was trimmed at the last record that it shared with a restored copy, and at a later command. It then took the archive back from the copy. Its readers got the copy's writes at three positions, and a restore of all history failed. With an idle copy, `--replace` failed with a false `gap`.

## Cause

A manifest of another branch was taken to hold the log's start if it shared that position. But branches part at an entry.

## Fix

With no later record in common, a manifest holds the start only if it is the log's own, or an ancestor's from before the log left it. Otherwise the uploader goes to its own line's last manifest, or reports a gap.

## Test

`TestAnArchiveIsTakenBackAfterATrimBetweenTheForkAndTheNextRecord`, which failed before the fix, and the script, also with `--idle`.

## Cost

None.
