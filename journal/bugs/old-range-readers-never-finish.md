# Once the validators are upgraded, a reader of 0.4.0 never sees the end of a range

Found by a black-box test by a model that had not written the code. 0.5.0 has it too.

The old `weir read --until` prints the right records, and exits with 3. The old `weir tail --until` never ends. Both wait for `done`, which 0.5.0 removed.

Their request has `until` and no `undated`, and no header names its release. A program that follows the manual of 0.5.0 sends the same bytes, so no fix is sound:

| Option | Why not |
| --- | --- |
| Refuse such a request. | It breaks programs of 0.5.0, to give those of 0.4.0 a better error. |
| Refuse it only below level 4. | That level comes a minute after the upgrade, and the readers would hang from then on. |
| Set `done` again. | It says that no more will ever match, and no range is final. A stall would become a wrong answer. |

## Why it needs no test

Programs of 0.4.0 [are no longer served](../serving-beside-one-release.md), and the changelog says to upgrade such readers first. Nothing else has changed: one that is left running still prints only the right records, and then fails or waits.
