# A restore into another data folder was given up unnoticed

Found by a black-box test by a model that had not written the code.

## How it showed

The old folders were started with no `weir vouch --after`, and went on unasked. A worker never got back two records that it had undone.

## Cause

A host remembered a restore by the data folder's path, both in the marker and beside the folder.

## Fix

It now also remembers it by the validator's name and peer address, with the folder that was in use. One copy is in the runtime folder, which covers any volume. The other is in the data folder's parent, which outlasts a reboot. A folder that finds that another has served since takes over that memory, and so waits for a vouch as it would at the same path.

## What failed

The first version passed on the memory alone, and the script still failed. The old folder's own marker had not been touched, so it proved the folder, which then took writes with no further check. That marker is now cleared, as by a reboot.

## What else was weighed

| The key | Verdict |
| --- | --- |
| The log and the name | It would stop a second site or a copy that shares the host on purpose. Those have other addresses. |
| The configuration's path | An operator may restore with a copy of that file. |
| The certificate | A renewal would lose the memory. |

## What is left

A restore on another volume that is followed by a reboot leaves nothing where the old folder may write. Neither it nor one at another address and path can be told from [a restore on other hosts](abandoned-restore-on-other-hosts-goes-unnoticed.md). There the worker is protected by naming its epoch, as the manual has it do before it undoes anything.

## Cost

Two more small files for a validator of a restored log.

## Where else it was looked for

A vouch dated its epoch after the last that the host had served, even of another log. It now heeds only its own log's, since an address can pass from one log to another.

## Test

`TestAValidatorRemembersARestoreInAnotherDataFolder`, and `test/known/fixed/abandoned-restore-in-another-folder-goes-unnoticed.py`, which failed before.
