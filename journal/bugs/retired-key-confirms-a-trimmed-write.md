# A retired key could test guesses at any trimmed record

It was left over from [the fix for records in the log](retired-key-confirms-later-writes.md). **It is now open only for records from before the key's retirement.**

## How it showed

A key was retired, and its successor wrote a record that was later trimmed, with its ID remembered. The old key got `conflict` and the position for a wrong payload, and `committed` for the right one.

## Cause

The ID index keeps no key for a trimmed record, and the state did not say at which position a key was retired. So a guess looked like the key's own late retry.

## Fix

The state follows the position of the next batch, and notes it for each key that a command retires. The leader treats any record from there on as an unused ID for that key.

It needs no new level, because it decides nothing that is stored: a validator that lacks the position only answers as before. That is so for a key that an earlier release retired, until any command about its gateway is run.

## Test

`TestKeysChangeInLogOrder` failed without the fix, on real processes. `TestEachRetiredKeyKeepsItsEnd` covers saving and several keys.

## What was tried, and what is left

Hiding the record from wrong guesses alone was landed and undone earlier, since a key then got no `conflict` for its own trimmed records.

With `--keep-old`, two keys sign for a time. A trimmed record of that time may be the old key's own, whose retry is promised its position, and the tombstone does not say. The script of this name now shows that case. The old key could read those records whole until it was retired. To close it, tombstones would have to hold each record's key, which those that exist do not.

## Cost

Eight bytes for each retired key.
