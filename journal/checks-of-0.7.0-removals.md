# Checks of removals, spellings and the last epoch

A model that had not written the code read these changes, and tried them on real processes. It also [tried the proofs](what-no-fix-can-prevent.md#an-attempt-to-refute-these).

## What it found

All of these are fixed. It found each by reading.

- [An old cluster that grew took writers back](bugs/grown-old-cluster-takes-writers-back.md), with every clock right.
- [`weir write` could forget its last epoch](bugs/write-command-forgets-its-last-epoch.md), and stopped where its profile was read-only.
- [A respelled repeat of the last forgotten sale](bugs/respelled-repeat-of-a-forgotten-sale-pays-twice.md) was paid again.
- The status did not say that a removal waited for an epoch if that validator was dead, or another was down. Those are the usual cases. Meanwhile three live voters of four survive no failure.
- `weir validator grow` could begin a needless epoch just after a removal.

## What held

- Three replacements in a row: of a dead voter, of a second, and of a live one while another was down. None got stuck, and only the last two needed an epoch.
- Eight callers repeated 140 sales in three spellings at two outboxes, through six declarations and a restore. After 15,000 requests, each sale that had been called paid was in the log once.
- With the fixes, six runs of `weir write` at once kept the epoch in the state folder, since the file beside their profile could not be made. Later runs and an outbox then refused an old cluster that had grown.
- The retired scripts for snapshots of replaced validators, with `grow` added, and for the order at two outboxes.

## The changed tests

| Change | Verdict |
| --- | --- |
| The whole product's stall limit counted from the last final answer | Weaker: one answer in five minutes would have passed, on any disk. Each answer now adds only the disk's time for 16 KiB. |
| The simulation's removals sent `grow` after ten seconds | Weaker: its election could hide any stall. The leader's status must now ask for it. |
| `grow` in two tests of operations, a test of snapshots and three scripts | As strict. The new rule needs it there, and no epoch fences the scripts' later writes. |
| `TestReplacingValidatorsNeedsNoEpoch` | It asserted the bug. Its successors count the epochs exactly. |
| The rule that allows `claimed` | As strict, since it demands one value. |
| Three scripts removed | Two have tests in their place. The third showed an open bug, and is back. |

## The model's seed 127

It said "shows too little" in 11 of 150 runs, and no answer was wrong. Six restores in 41 s and a minute's outage kept every payment waiting. A last trim then forgot a new void, which made them all too old. Such a run now counts, and every run ends by having each outbox pay a new transfer.
