# One backup stopped an archived log's retention

It was found by a black-box test by a model that had not written the code.

## How it showed

After the one `weir backup` that an upgrade asked for, nothing was trimmed again.

## Cause

Retention follows the first backup of an epoch, even beside an archive.

## Fix

The first run of a nightly timer and a single run by hand send the same requests, and differ only in whether another follows. Retention must wait for the one, and would wait for ever for the other, so no rule can serve both. The command now asks. Where the log has an archive and a retention, and waits for no backup yet, it refuses to begin without `--rely` or `--rely=false`.

A timer whose backup is already followed is not affected. Nor is a log with no retention, where the wait costs nothing until `weir retention` sets one, and that command then says that no trim passes the last backup. So does a later `weir archive set`. In those orders one backup still holds the retention. The command of 0.6.0 cannot ask, so the runbook's steps for an upgrade still end the wait that it begins.

We weighed letting a backup that a trim has passed go on from the archive. But validators need not have an encrypted archive's key, and a backup's host has no right to the bucket.

## Test

`TestAFirstBackupBesideAnArchiveMustSayWhetherRetentionIsToWait`, which also checks that no trim passes a backup that is relied on.

## A fix that was undone

`11f9bab6` had retention follow a new folder only from its second run, or with `--rely`. A short retention could then pass a timer's first run, and every later run would fail. That breaks a backup that is set up by the manual, where the bug only keeps too much.
