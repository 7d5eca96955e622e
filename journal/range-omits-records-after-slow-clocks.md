# Reads by time left records out after the clocks were put right

**Found** in three forms, each by a black-box test by a model that had not written the code.

| Form | How it showed |
| --- | --- |
| Clocks a day behind are put right, and the log stays quiet | `weir read --since` gave 60 of 63 records, and exited with 0 |
| Wrong clocks are put right in two steps (`clocks-put-right-in-two-steps`) | A range said `done` without 52 of 93 records, and another passed over a trim |
| Records that were dated ahead are trimmed | The range of their dates was answered as empty, and not as `trimmed` |

**Cause.** Where the dates went back, the reader guessed which side was right: the later, unless one single leap forward undid the step. It also took one early record as proof about all trimmed ones, across steps.

**Fix.** Neither side is believed. A range runs from the last sure date before it to the first sure date after it, and adds whatever is dated in it. A trim is passed only behind a sure date, and only if no trimmed stretch can hold a date of the range. The stored steps are unchanged, so old logs and backups gain the same.

**Weighed and not built.** Keeping the guess for a single clean leap would spare the common case its extra records. But a lull after clocks that were ahead leaves the same dates, and the guess then loses records.

**Cost.**
- After a step back, a range that touches the contradicted dates gives all of them. Clocks that were a year behind for a minute cost a year.
- Once the present has passed trimmed dates that were ahead, a range from before the latest of them gets `trimmed` unless it gives `from`. At first that held for dates still ahead too, and a second black-box test showed that a minute of clocks a year fast then barred every read of the present for a year. Ignoring them hid trims, so [a later fix](trimmed-fast-dates-are-passed-over.md) narrows them instead.
- A validator with no agreed time refuses ranges for as long as any date of the log is ahead of its clock.

**What is left.** A wrong date that nothing contradicts cannot be found by any rule, since the log is then the same as one with right clocks. [Another entry](wrong-dates-that-nothing-contradicts.md) has those cases.

**Tests.** `TestARangeHoldsAllThatWasWrittenInItOrReportsATrim` checks 400 random histories of clocks and trims against the true times. It fails on the old reader, as do the new cases of `TestReadsByTimeAcrossWrongDates` and `TestWrongDatesDoNotHideATrim`. Four expected answers of the former now hold more records.
