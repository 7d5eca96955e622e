# A jump in load is refused on disks that ration syncs (open)

Found by the project's own checks of release 0.3.0.

## How it showed

The disks were fast, but allowed 33 syncs a second. The load jumped to 60% of what they take, and over a thousand writes were refused.

## Cause, and what was tried

It still shows: in one run of three on a machine with cores to spare, and in most runs on a busy one, before and after this release's other fixes. The model refuses nothing in that jump while messages are prompt, and about 450 writes when each takes 8 ms more on average. So a delay of the host, on top of the syncs' spacing, passes for a queue at the disks. No fix was tried. On four idle cores it did not show in six runs. [A larger jump](../known-issues-tried-again.md) shows it every time.

That larger jump shows two causes in the model. Commits have shown only 7.5 MB/s, so credit ends at 1.9 MB, which the new load fills before its first spaced sync. And syncs of 1 MiB then come faster than the ration and stall, which passes for overload. These are the writes refused, over three seeds:

| Attempt | Prompt messages | 2 ms late | 5 ms late |
| --- | --- | --- | --- |
| As it was | 92 to 116 | 96 to 123 | 204 to 452 |
| The standing queue shrinks as capacity rises | The same | The same | The same |
| That, and eight gaps more room for a burst | 0 | 9 to 44 | 136 to 335 |

On real processes the last still refused about 1,900, on a machine so busy that the control refused more. It would also double the queue with which a rush begins on every capped disk. So it was dropped.

## Test

`test/known/bugs/refusals-under-capacity-on-rationed-syncs.py` shows it.
