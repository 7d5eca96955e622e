# One backup stops an archived log's retention (open)

It was found by a black-box test by a model that had not written the code.

## How it shows

After the one `weir backup` that an upgrade asked for, nothing was trimmed again.

## Cause

Retention follows the first backup of an epoch, even beside an archive.

## Why it stays

The manual promises that no trim passes the end of a backup once the log has one. The first run of a nightly timer and a single run by hand send the same requests, and differ only in whether another follows. If retention passed the first, a timer's backup could never go on under a retention of less than a day. So any rule breaks one of the two. Refusing the first run would break existing timers, and would not reach the old release's command, which an upgrade uses.

The command says that retention now waits, and how to end that, and so do the runbook's steps for an upgrade. That is no fix, though it was once counted as one.

## Test

`test/known/bugs/one-backup-beside-an-archive-stops-the-retention.py` shows it.
