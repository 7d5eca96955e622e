# A sale was paid again if it was repeated in a newly declared spelling

## Cause

The ID follows from the very text. Only the rows that an outbox held at the change were looked up, and only in the usual spelling.

## Fix

The log notes when a spelling was declared. Any name from before then, or from the next ten minutes, is looked up in all its other spellings, whether it is held or new. That one rule replaces the case of the usual spelling.

## Cost

Up to seven lookups for each such name that is a UUID, just before it is sent. They were first made at the `PUT`, which then failed in an outage. Later names cost nothing. A caller's clock that was over ten minutes fast gets past it, and only lookups for ever would stop that.

## Test

`TestARepeatInAChangedSpellingIsNotPaid`.
