# The weir of 0.2.0 reported a limit as removed, and it went on deleting

It was found by a black-box test by a model that had not written the code.

## How it showed

With two limits set, `weir retention --max-age 0` of release 0.2.0 exited with 0. The limit stayed, and deleted 20 records.

## Cause

That command leaves a zero out, and since 0.3.0 a limit that is left out stays.

## Fix

It first previews what it would leave, which is the other limit unchanged. A preview that repeats one limit and leaves out another that is set is now rejected, so the old command stops with the reason. The present one names both in its preview. `set_retention` itself is as before.

**It is still open if the old command also changes the other limit,** or removes the only limit while it gives `--only-backed-up`. Its requests are then byte for byte, headers included, those with which 0.3.0 changes one setting and keeps the rest. A recording proxy confirmed that: `--max-bytes 3TB --max-age 0` of 0.2.0 and `--max-bytes 3TB` of 0.3.0 each sent the same 1,330 bytes, once the ticket and the token were masked. Nothing can honour both, and the manual promises the second.

## Test

`TestTheOldCommandIsToldThatItCannotRemoveALimit`, which failed before the fix. `test/known/bugs/old-weir-leaves-a-limit-on.py` shows what is left.

## What was tried

Refusing every command that leaves out a limit would break each program that follows the manual of 0.3.0. Refusing only such previews would break its `weir`, and its programs that count first.

## Cost

The `weir` of 0.3.0 is refused when it sets one of two limits to the value that it has.

## Its test today

Validators now refuse that release's command, which ends the open forms too. `TestACommandThatAnOldReleaseSpellsDifferentlyIsRefused` runs the real 0.2.0.
