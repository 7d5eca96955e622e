# A sealed ID that was dated ahead makes a backlog `too_old`

It is what remains of [a bug](future-id-makes-others-too-old.md) that was found by a black-box test by a model that had not written the code.

## How it shows

An ID is dated 18 s ahead, and is trimmed after that date. Once it is forgotten, an ID of its gateway that was made after its commit, and has waited since, gets `too_old`. That write must have waited for longer than `--remember-ids`. It never commits, so the answer is safe, but an ID that is dated in the future should not cause it.

## Cause

A sealed ID has no date of commit. When it is forgotten, only the horizon's date can show that it was ahead.

## What was tried

Sealing marked each ID that was over ten seconds ahead of its commit, by putting a keyed hash of its key into 16 bits of its digest. Files, transfers and backups thus kept their layout. A tombstone kept a marked ID until the horizon was a day past its date, as one that is made straight from the log does.

The script then passed. But for 100,000 IDs of a gateway whose clock is always a minute fast, with a retention of six hours, the tombstones took 2,335,729 bytes in place of 12,546. Only a merge drops such IDs, and the largest tombstones are never merged, so a clock that harms nobody today could fill the disks. A marked ID also has only 48 bits left to tell another payload by, and 0.5.0 would call its retry a `conflict`. It was undone.

## Why a better mark would not do

The attempt only moves the bug, to a backlog that has waited a day longer. A gateway with one fast clock looks the same as one that also has a true clock, at an outbox that is out of reach. To spare that outbox's backlog for certain, validators must keep every ID of every fast clock for ever. Backlogs that outboxes report are [spared](horizon-passes-a-reported-backlog.md) already.

## Fix

Outside a lab, [IDs are remembered for at least a day](../the-horizon-guesses-nothing.md), so no write that is younger can be `too_old`. A write that has waited for longer still can be, as it can by any later ID of its gateway.

## Test

`TestOnlyALabForgetsAnIDWithinADay`. The script now asks for the shortest setting that the log takes.
