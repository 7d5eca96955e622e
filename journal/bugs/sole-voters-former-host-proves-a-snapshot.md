# A sole voter's former host can prove a snapshot (open)

It is what remains of [a bug](former-host-that-kept-its-mount-proves-a-snapshot.md) that the model which made an earlier fix found.

## How it showed

A sole voter ran on another host and took a write, while its volume stayed mounted on the first. It then started on the first, with the folder as it was at the move, and gave that position again.

## Why no fix is possible

A sole voter has no witness. The former host's memory, mount and folder are exactly as they are after a plain restart, which must need no operator. So any rule does the same in both cases.

## Test

`test/known/bugs/sole-voters-former-host-proves-a-snapshot.py` shows it.
